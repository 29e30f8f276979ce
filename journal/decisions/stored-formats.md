# Stored formats that can change

## Problem

At a2904a6 the encoder walked each struct's members by reflection, so the structs in memory were the disk format. One new
spec key would have made every stored run unreadable. The input digest hashed the raw bytes of `MarketEvent`. A run also
recorded only the program's hash, so a reader could not tell a harmless rebuild from new matching rules.

## Options

| Option | Result |
|---|---|
| A frozen copy of each old struct, with a conversion | Not built. Over 40 structs would exist twice, and again after each release |
| Generated Protocol Buffers classes | Not built. They need a generator, a runtime library and a conversion for each struct |
| Tags on every session entry | Not built. `ReportInput` has 16 fields, so it would grow by at least 16 bytes, and stored output digests cover the positional bytes |
| One list of tagged members per type, which drives both a protozero encoding and the positional one | Chosen |

The old layout of each type is a prefix of its field list, so one number freezes it. A static assertion compares the
field count with the member count, because a member without a tag would otherwise be lost silently.

Unlike Protocol Buffers, the reader refuses an unknown tag. Skipping a newer release's setting could make two different
runs compare as equal. The writer includes default values, so that changing a default cannot change a stored run.

Checkpoints keep the reflected encoding. Only a resumed run reads them, so one version in `run.bin` covers them all. The
price is that an upgrade ends the resumption of older runs, which new matching rules do anyway.

## Cost

These are CPU times per entry, for equal numbers of `Output`, `ReportInput`, `FrontierDigest` and `Frontier`, with g++ 12
at `-O2`, in three alternating runs on a shared 2-core machine. Both versions produced the same bytes.

| | a2904a6 | Schemas and range checks |
|---|---|---|
| Encoding | 22-25 ns | 21-22 ns |
| Decoding | 19-20 ns | 34-37 ns |

Decoding is slower, and the cause is only partly known. `flatten` on each entry's decoder gave 31 ns, and a varint loop
on local variables 27 to 29 ns. Avoiding `rep stos` gained another 1 ns. The profile showed `read_varint` as a call, but
forcing it inline did not close the gap, and neither did unrolling it. None of these was kept: the loss is about 60 ns
per pass over a dependent step that costs 330 us.

The digest now names each field of the event. g++ merges them into the same eight 8-byte loads, and the fixtures show
that the values are unchanged.

## Tape identity

The old fingerprint sampled 64 MiB and included the modification time. It accepted an edit between the samples that kept
the time, and refused a plain copy.

Hashing a cached 512 MiB file runs at 5.6 to 8.9 GB per CPU-second, so 25 GB should cost 3 to 5 CPU-seconds. A cold disk
at 1 GB/s would however delay the start by 25 s, so a large tape is hashed in the background. That size was not measured.
Hashing in the sequencer was rejected: it reads only a little ahead of the run, so an interrupted run would know nothing
about the rest of its tape.
