"""Wireshark's dissectors decode the traffic of a real run."""

import socket
import struct
import subprocess

import pytest
from harness import export_stream, generate_tape, read_status, run_program, wait_until, write_spec
from nasdaq_client import split_frames

END_MARKER = b"end of the captured run"
STRATEGIES = """
[[strategy]]
name = "quoter"
type = "market_maker"
symbols = ["S0001"]
"""


def capture_run(spec, output_directory, capture_path):
    command = ["dumpcap", "-q", "-P", "-i", "lo", "-B", "64", "-w", "-"]
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as marker_connection,
        capture_path.open("wb") as file,
        subprocess.Popen(command, stdout=file, stderr=subprocess.PIPE) as capture,
    ):
        try:
            assert any(line.startswith(b"File:") for line in capture.stderr)
            # An unmapped user cannot create a network namespace, so the launcher stays in that of the test.
            run_program("run", spec, "--output", output_directory, prefix=["unshare", "--user"])
            # On SIGTERM, dumpcap discards the packets that the kernel still buffers.
            marker_connection.sendall(END_MARKER)
            wait_until(lambda: END_MARKER in capture_path.read_bytes())
        finally:
            capture.terminate()
            capture.communicate()


def decode_capture(capture_path, gateway_port):
    """Returns all values of some Wireshark fields, by name."""
    fields = ["_ws.malformed", "moldudp64.msgdata", "soupbintcp.packet_type", "ouch.packet_type"]
    command = [
        "tshark",
        "-n",
        "-r",
        "-",
        "-d",
        "udp.port==1-65535,moldudp64",
        "-d",
        f"tcp.port=={gateway_port},soupbintcp",
        "-Y",
        f"(udp && !icmp) || tcp.port=={gateway_port}",
        "-T",
        "fields",
        *(f"-e{field}" for field in fields),
    ]
    rows = subprocess.check_output(command, input=capture_path.read_bytes()).decode().splitlines()
    columns = zip(*(row.split("\t") for row in rows))
    return {
        field: [value for cell in column if cell for value in cell.split(",")] for field, column in zip(fields, columns)
    }


@pytest.mark.usefixtures("user_namespaces")
@pytest.mark.parametrize("clock", ["virtual", "wall"])
def test_decodes_a_run_without_a_malformed_packet(tmp_path, clock):
    tape = generate_tape(tmp_path / "tape.itch", 4000, 3)
    spec, output_directory = write_spec(tmp_path, tape, f'clock = "{clock}"\n[wall]\nspeed = 5\n{STRATEGIES}')
    capture_run(spec, output_directory, tmp_path / "run.pcap")
    [gateway] = [node for node in read_status(output_directory)["nodes"] if node["role"] == "gateway"]
    fields = decode_capture(tmp_path / "run.pcap", gateway["endpoint"].split(":")[1])

    assert fields["_ws.malformed"] == []
    feed = {message.hex() for message in split_frames(export_stream(output_directory, "live", "feed"))}
    assert len(fields["moldudp64.msgdata"]) > 1000 and feed.issuperset(fields["moldudp64.msgdata"])
    assert {value.strip("'") for value in fields["soupbintcp.packet_type"]} >= set("LAUS+")
    assert {value.strip("'") for value in fields["ouch.packet_type"]} >= set("OAES")
    assert len(fields["ouch.packet_type"]) == sum(
        value.strip("'") in "US" for value in fields["soupbintcp.packet_type"]
    )


def test_detects_a_malformed_packet(tmp_path):
    datagram = struct.pack(">HHHH10sQHH", 1000, 2000, 31, 0, b"SESSION001", 1, 1, 36) + b"A"
    packet = struct.pack(">BBHIBBHII", 0x45, 0, 20 + len(datagram), 0, 1, 17, 0, 0x7F000001, 0x7F000001) + datagram
    header = struct.pack("<IHHIIII", 0xA1B2C3D4, 2, 4, 0, 0, 65_535, 101) + struct.pack(
        "<IIII", 0, 0, len(packet), len(packet)
    )
    (tmp_path / "truncated.pcap").write_bytes(header + packet)
    assert decode_capture(tmp_path / "truncated.pcap", 1)["_ws.malformed"]
