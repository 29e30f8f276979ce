"""Credentials, secrets and bad input on every port."""

import random
import select
import socket
from contextlib import suppress
from pathlib import Path

import pytest
from harness import generate_tape, run_program, start_program, wait_for_progress, write_spec
from machine_network import run_shell
from nasdaq_client import MoldClient, SoupClient, add_length_prefix, encode_enter
from served_venue import ASK, ServedVenue


def find_bound_endpoints(pids, protocol):
    """Returns the listening TCP sockets or the UDP sockets of these processes."""
    links = set()
    for pid in pids:
        for descriptor in Path(f"/proc/{pid}/fd").iterdir():
            with suppress(FileNotFoundError):
                links.add(str(descriptor.readlink()))
    endpoints = []
    for line in Path(f"/proc/{pids[0]}/net/{protocol}").read_text().splitlines()[1:]:
        fields = line.split()
        if f"socket:[{fields[9]}]" in links and (protocol == "udp" or fields[3] == "0A"):
            address, port = fields[1].split(":")
            endpoints.append((socket.inet_ntoa(bytes.fromhex(address)[::-1]), int(port, 16)))
    return endpoints


def check_trading(client):
    client.send_messages(encode_enter(f"check {len(client.messages)}", ASK))
    assert [report.type for report in client.read_reports(2)] == ["A", "E"]


def test_rejects_wrong_credentials_and_sessions_of_other_runs(venue):
    password = venue.read_password("User0")
    logins = [
        (b"JA", "User0", "wrong"),
        (b"JA", "User0", ""),
        (b"JA", "User0", password[:-1]),
        (b"JA", "User1", password),
        (b"JA", "Nobody", password),
        (b"JA", "", ""),
        (b"JS", "User0", password, "OTHER00002"),
    ]
    for endpoint in (
        venue.endpoints["order_entry"]["User0"]["endpoint"],
        venue.endpoints["symbols"]["BUSY"]["glimpse"],
    ):
        for expected, *login in logins:
            connection = SoupClient(endpoint)
            connection.send_login(*login)
            assert connection.read_until_closed() == [expected]


def test_repeated_failures_delay_logins_and_refuse_no_valid_one(venue, username):
    feed = venue.endpoints["symbols"]["BUSY"]
    for entry, key in ((venue.endpoints["order_entry"][username], "endpoint"), (feed, "glimpse")):
        delay_count = venue.read_counter("login_delays")
        for _ in range(200):
            connection = SoupClient(entry[key], "127.0.0.2")
            connection.send_login(username, "wrong")
            assert connection.read_until_closed() == [b"JA"]
            if venue.read_counter("login_delays") > delay_count + 2:  # The previous endpoint's last two may be late.
                break
        else:
            raise AssertionError(f"{entry[key]} checked 200 wrong passwords without a delay")
        SoupClient(entry[key], "127.0.0.2").log_in(username, venue.read_password(username), entry["session"]).close()


@pytest.mark.parametrize("is_same_user", [False, True])
def test_retried_wrong_logins_do_not_starve_a_valid_one(venue, username, is_same_user):
    """Checking all wrong logins would outlast the login timeout. Those of the valid user's name are abandoned."""
    endpoint, address = venue.endpoints["order_entry"][username]["endpoint"], f"127.0.0.{3 + is_same_user}"
    connections = [SoupClient(endpoint, address) for _ in range(100)]
    for index, connection in enumerate(connections):
        connection.send_login(username if is_same_user else "Stale", "wrong")
        if index < 10:
            assert connection.read_until_closed() == [b"JA"]
        if is_same_user:
            connection.close()
    SoupClient(endpoint, address).log_in(username, venue.read_password(username)).close()
    if not is_same_user:
        assert len(select.select([connection.socket for connection in connections], [], [], 0)[0]) < len(connections)


@pytest.mark.parametrize("service", ["order_entry", "glimpse"])
def test_unknown_usernames_share_one_turn(venue, username, service):
    feed, order_entry = venue.endpoints["symbols"]["BUSY"], venue.endpoints["order_entry"][username]
    endpoint = feed["glimpse"] if service == "glimpse" else order_entry["endpoint"]
    connections = [SoupClient(endpoint, "127.0.0.6") for _ in range(50)]
    for index, connection in enumerate(connections):
        connection.send_login(f"Old{index}", "wrong")
    SoupClient(endpoint, "127.0.0.6").log_in(username, venue.read_password(username)).close()
    assert len(select.select([connection.socket for connection in connections], [], [], 0)[0]) < len(connections)
    for connection in connections:
        connection.close()


def test_login_does_not_time_out_while_it_waits_for_its_turn(venue, username):
    """The gateway and the engine each check 32 of the wrong logins at one a second."""
    feed, connections = venue.endpoints["symbols"]["BUSY"], []
    for credentials in [*[(username, "wrong")] * 42, (username, venue.read_password(username))]:
        for endpoint in (venue.endpoints["order_entry"][username]["endpoint"], feed["glimpse"]):
            connections.append(SoupClient(endpoint, "127.0.0.5"))
            connections[-1].send_login(*credentials)
    assert [connection.read_packet()[:1] for connection in connections[-2:]] == [b"A", b"A"]


def test_refuses_orders_before_the_login(venue):
    connection = venue.open_connection("User0")
    connection.send_messages(encode_enter("early", ASK))
    assert connection.read_until_closed() == [b"+unexpected SoupBinTCP packet of type 'U' before the login"]


def test_ignores_rerequests_of_another_run(venue):
    receiver = MoldClient(venue.endpoints["symbols"]["BUSY"])
    while (sequence := receiver.read_packet()[0]) < 3:
        pass
    receiver.send_request(b"OTHER00" + receiver.session[7:], sequence - 2, 1)
    receiver.send_request(receiver.session, sequence - 1, 1)
    receiver.request_socket.settimeout(60)
    assert receiver.decode_packet(receiver.request_socket.recv(2048))[:2] == (sequence - 1, 1)


def test_answers_rerequests_from_another_address_only_after_its_login(venue):
    address = "198.51.100.1"
    run_shell(f"ip addr replace {address}/32 dev lo")
    feed = venue.endpoints["symbols"]["BUSY"]
    remote, local = MoldClient(feed), MoldClient(feed)
    remote.request_socket.bind((address, 0))
    while (sequence := local.read_packet()[0]) < 2:
        pass
    remote.send_request(remote.session, sequence - 1, 1)
    local.request_range(sequence - 1, sequence)  # The engine answers in order, so it has read the first request.
    assert select.select([remote.request_socket], [], [], 0)[0] == []

    glimpse = SoupClient(feed["glimpse"], address).log_in("User0", venue.read_password("User0"), feed["session"])
    assert remote.request_range(sequence - 1, sequence) == [venue.get_feed_messages("BUSY")[sequence - 2]]
    glimpse.close()


def test_random_bytes_on_any_port_close_only_that_connection(venue, client, unused_usernames):
    generator = random.Random(1)
    pids = venue.find_pids()
    tcp_endpoints, udp_endpoints = find_bound_endpoints(pids, "tcp"), find_bound_endpoints(pids, "udp")
    assert len(tcp_endpoints) > len(pids) and udp_endpoints
    assert {address for address, _ in tcp_endpoints + udp_endpoints} == {"127.0.0.1"}
    for endpoint in tcp_endpoints * 20:
        with socket.create_connection(endpoint, 20) as connection, suppress(ConnectionError):
            connection.sendall(generator.randbytes(200_000))
            while connection.recv(4096):
                pass
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        session = venue.endpoints["symbols"]["BUSY"]["session"].encode()
        for endpoint in udp_endpoints * 200:
            sender.sendto(generator.randbytes(generator.choice([0, 19, 20, 21, 1400])), endpoint)
            sender.sendto(session + generator.randbytes(10), endpoint)
    username = next(unused_usernames)
    for _ in range(20):
        authenticated = venue.log_in(username)
        authenticated.send_messages(
            *(
                message_type + generator.randbytes(size)
                for message_type, size in [(b"O", 48), (b"U", 46), (b"X", 18)] * 10
            )
        )
        authenticated.socket.sendall(add_length_prefix(b"UO" + generator.randbytes(generator.randrange(40))))
        assert authenticated.read_until_closed()[-1].startswith(b"+OUCH message of type O has")
    check_trading(client)
    assert venue.find_pids() == pids


def test_local_run_has_its_own_network_namespace(tmp_path):
    tape = generate_tape(tmp_path / "tape.itch", 1000, 2, duration="1h")
    spec, output_directory = write_spec(tmp_path, tape, 'clock = "wall"\n[[strategy]]\ntype = "observer"')
    with start_program("run", spec, "--output", output_directory) as launcher:
        try:
            wait_for_progress(output_directory, 0)
            assert Path(f"/proc/{launcher.pid}/ns/net").readlink() != Path("/proc/self/ns/net").readlink()
        finally:
            launcher.kill()


def test_passwords_appear_only_in_their_files(tmp_path):
    (tmp_path / "password.txt").write_text("Sesame#42\r\n")
    sessions = '[[session]]\nusername = "OWN"\npassword_file = "password.txt"\n[[session]]\nusername = "TRADER"\n'
    with ServedVenue(tmp_path, sessions, duration_seconds=120) as venue:
        check_trading(venue.start_session("OWN"))
        check_trading(venue.start_session("TRADER"))
        contents = [
            Path(f"/proc/{pid}/{name}").read_bytes()
            for pid in [venue.process.pid, *venue.find_pids()]
            for name in ("cmdline", "environ")
        ]
        result = venue.interrupt_venue()
    password_path = venue.output_directory / "TRADER.password"
    assert password_path.stat().st_mode & 0o777 == 0o600
    contents += [venue.banner.encode(), result.stdout, result.stderr.encode()]
    contents += [path.read_bytes() for path in venue.output_directory.rglob("*") if path.is_file()]
    for username, expected_count in [("OWN", 0), ("TRADER", 1)]:
        password = venue.read_password(username).upper().encode()
        assert sum(password in content.upper() for content in contents) == expected_count


def test_invalid_password_file_is_refused_without_quoting_it(tmp_path):
    (tmp_path / "password.txt").write_text("longer-than-ten")
    spec, output_directory = write_spec(
        tmp_path,
        generate_tape(tmp_path / "tape.itch", 1000, 2),
        '[[session]]\nusername = "OWN"\npassword_file = "password.txt"\n',
    )
    errors = run_program("serve", spec, "--output", output_directory, expected_status=2).stderr
    assert "password.txt must hold a password of 1 to 10" in errors and "longer-than-ten" not in errors
    (tmp_path / "password.txt").write_text("secret", "utf-16-le")
    assert "password.txt: " in run_program("serve", spec, "--output", output_directory, expected_status=2).stderr
    assert not output_directory.exists()
