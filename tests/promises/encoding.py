"""The binary encoding of docs/reference/formats.md, XXH3 and zstd."""

import ctypes
from collections.abc import Callable

XXHASH = ctypes.CDLL("libxxhash.so.0")
XXHASH.XXH3_64bits_withSeed.argtypes = [ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64]
XXHASH.XXH3_64bits_withSeed.restype = ctypes.c_uint64
ZSTD = ctypes.CDLL("libzstd.so.1")
ZSTD.ZSTD_decompress.argtypes = [ctypes.c_char_p, ctypes.c_size_t, ctypes.c_char_p, ctypes.c_size_t]
ZSTD.ZSTD_decompress.restype = ctypes.c_size_t


def hash_bytes(content: bytes, seed: int = 0) -> int:
    return int(XXHASH.XXH3_64bits_withSeed(content, len(content), seed))


def decompress_bytes(content: bytes, size: int) -> bytes:
    output = ctypes.create_string_buffer(size)
    if ZSTD.ZSTD_decompress(output, size, content, len(content)) != size:
        raise ValueError(f"the zstd frame does not decompress to size={size}")
    return output.raw


def encode_fields(layout: str, *values: int) -> bytes:
    """The inverse of Decoder.read_fields."""
    content = bytearray()
    for code, value in zip(layout, values, strict=True):
        value = (value << 1 ^ value >> 63 if code == "s" else value) % 2**64
        if code.isdigit():
            content += value.to_bytes(int(code), "little")
            continue
        while value >= 0x80:
            content.append(value & 0x7F | 0x80)
            value >>= 7
        content.append(value)
    return bytes(content)


class Decoder:
    def __init__(self, content: bytes) -> None:
        self._content = content
        self._offset = 0

    def is_at_end(self) -> bool:
        return self._offset >= len(self._content)

    def get_remainder(self) -> bytes:
        return self._content[self._offset:]

    def peek_byte(self) -> int:
        return self._content[self._offset]

    def read_unsigned(self) -> int:
        value = shift = 0
        while True:
            byte = self._content[self._offset]
            self._offset += 1
            value |= (byte & 0x7F) << shift
            if byte < 0x80:
                return value
            shift += 7

    def read_string(self) -> bytes:
        return self._read_bytes(self.read_unsigned())

    def read_fields(self, layout: str) -> list[int]:
        """In `layout`, u is an unsigned integer, s a signed one, and a digit that many little-endian bytes."""
        return [self.read_unsigned() if code == "u" else self._read_signed() if code == "s" else
                int.from_bytes(self._read_bytes(int(code)), "little") for code in layout]

    def read_vector(self, layout: str) -> list[list[int]]:
        return [self.read_fields(layout) for _ in range(self.read_unsigned())]

    def read_message(self) -> dict[int, list[int | bytes]]:
        """Reads the rest as a tagged record, and returns its values by tag. Nested records stay bytes."""
        readers: dict[int, Callable[[], int | bytes]] = {
            0: self.read_unsigned, 1: lambda: self._read_bytes(8), 2: self.read_string}  # By wire type.
        fields: dict[int, list[int | bytes]] = {}
        while not self.is_at_end():
            tag, wire_type = divmod(self.read_unsigned(), 8)
            fields.setdefault(tag, []).append(readers[wire_type]())
        return fields

    def _read_signed(self) -> int:
        value = self.read_unsigned()
        return value >> 1 ^ -(value & 1)

    def _read_bytes(self, size: int) -> bytes:
        self._offset += size
        return self._content[self._offset - size:self._offset]
