"""Times `lomond import` on the capture of a desk that owns a share of a generated tape's orders."""

import argparse
import os
import struct
import subprocess
import sys
import time
from pathlib import Path
from typing import BinaryIO

PROGRAM = Path(__file__).resolve().parents[1] / "build" / "lomond"
MIDNIGHT_NS = 1_577_682_000 * 10**9
DELAY_NS = 40_000
SYSTEM_HOURS = struct.pack(">I", 99_999)
PACKET_HEADER = struct.Struct(">BxH5xB2x8sHHIIBB6xH")
ADDRESSES = (bytes([192, 0, 2, 1, 192, 0, 2, 2]), bytes([192, 0, 2, 2, 192, 0, 2, 1]))


class Login:
    def __init__(self, capture: BinaryIO, index: int) -> None:
        self.capture, self.ports, self.sequences, self.message_count = capture, (40_000 + index, 9_000), [0, 0], 0
        self.write_packet(0, 0, b"L" + f"D{index}".ljust(26).encode() + b"1".rjust(20))
        self.write_packet(0, 1, b"ASESSION001" + b"1".rjust(20))

    def write_packet(self, time_ns: int, direction: int, body: bytes) -> None:
        size = PACKET_HEADER.size + len(body)
        self.capture.write(struct.pack("<IIII", *divmod(MIDNIGHT_NS + time_ns, 10**9), size, size) + PACKET_HEADER.pack(
            0x45, size, 6, ADDRESSES[direction], self.ports[direction], self.ports[1 - direction],
            self.sequences[direction], self.sequences[1 - direction], 0x50, 0x10, len(body)) + body)
        self.sequences[direction] = (self.sequences[direction] + 2 + len(body)) % 2**32
        self.message_count += 1

    def write_messages(self, time_ns: int, order: bytes, report_type: bytes, report: bytes) -> None:
        if order:
            self.write_packet(time_ns - DELAY_NS, 0, b"U" + order)
        self.write_packet(time_ns + DELAY_NS, 1, b"S" + report_type + time_ns.to_bytes(8, "big") + report)


def write_capture(tape_path: Path, capture_path: Path, login_count: int) -> int:
    """Half of the orders are the desk's. Returns the count of messages."""
    capture = capture_path.open("wb")
    capture.write(struct.pack("<IHH8xII", 0xA1B23C4D, 2, 4, 65_535, 101))  # Nanoseconds, and raw IP.
    logins = [Login(capture, index) for index in range(login_count)]
    # By reference: the login, the side and the symbol, the price, and the open and the filled shares.
    orders: dict[bytes, tuple[Login, bytes, bytes, int, int]] = {}
    with tape_path.open("rb") as tape, capture:
        while message := tape.read(int.from_bytes(tape.read(2), "big")):
            kind, key, time_ns = message[:1], message[11:19], int.from_bytes(message[5:11], "big")
            token = key[1:].hex().encode()
            if kind == b"A" and key[7] % 2 == 0:
                login = logins[int.from_bytes(message[1:3], "big") % login_count]
                orders[key] = (login, message[19:20] + message[24:32], message[32:36],
                               int.from_bytes(message[20:24], "big"), 0)
                terms = token + message[19:36] + SYSTEM_HOURS + b"DESKY"
                login.write_messages(time_ns, b"O" + terms + b"PN\0\0\0\0NN", b"A", terms + key + b"PN\0\0\0\0NL ")
            if kind not in b"UECXD" or key not in orders:
                continue
            login, identity, price, open_shares, filled_shares = orders.pop(key)
            shares = open_shares if kind in b"UD" else int.from_bytes(message[19:23], "big")
            open_shares -= shares
            if kind == b"U":
                key, open_shares, price = message[19:27], int.from_bytes(message[27:31], "big"), message[31:35]
                new_token, total = key[1:].hex().encode(), struct.pack(">I", open_shares + filled_shares)
                login.write_messages(
                    time_ns, b"U" + token + new_token + total + price + SYSTEM_HOURS + b"YN\0\0\0\0", b"U",
                    new_token + identity[:1] + message[27:31] + identity[1:] + price + SYSTEM_HOURS + b"DESKY" + key
                    + b"PN\0\0\0\0NL" + token + b" ")
            elif kind in b"XD":
                intended_size = struct.pack(">I", open_shares and open_shares + filled_shares)
                login.write_messages(time_ns, b"X" + token + intended_size, b"C",
                                     token + struct.pack(">Ic", shares, b"U"))
            else:
                filled_shares += shares
                fill_price = price if kind == b"E" else message[32:36]
                login.write_messages(time_ns, b"", b"E", token + message[19:23] + fill_price + b"A" + message[23:31])
            if open_shares > 0:
                orders[key] = (login, identity, price, open_shares, filled_shares)
    return sum(login.message_count for login in logins)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a new directory for the tape, the capture and the run")
    parser.add_argument("--messages", type=int, default=10_500_000, help="of the tape; the capture has about as many")
    parser.add_argument("--logins", type=int, default=1)
    arguments = parser.parse_args()
    arguments.directory.mkdir()
    tape, capture, output = (arguments.directory / name for name in ("day.itch", "orders.pcap", "imported"))
    subprocess.run([PROGRAM, "tape", "generate", "--messages", str(arguments.messages), "--output", tape], check=True)
    message_count = write_capture(tape, capture, arguments.logins)
    start_time = time.monotonic()
    process = subprocess.Popen([PROGRAM, "import", "--orders", capture, "--tape", tape, "--output", output])
    _, status, usage = os.wait4(process.pid, 0)
    print(f"{message_count} messages, {capture.stat().st_size >> 20} MiB: {time.monotonic() - start_time:.2f} s, "
          f"{usage.ru_utime + usage.ru_stime:.2f} CPU seconds, {usage.ru_maxrss >> 10} MiB of memory")
    sys.exit(os.waitstatus_to_exitcode(status))


if __name__ == "__main__":
    main()
