# What a process may trust after a failed flush

## Problem

Linux marks the pages of a failed writeback clean, keeps them in the page cache, and reports the error once. A replica stopped on that error, restarted,
flushed again without an error, and found valid checksums in the cache. On a thinly provisioned volume that filled briefly, a run and `lomond verify`
ended with status 0 while all three copies had holes. `EROFS`, which ext4 returns after it has aborted, also counted as a flush.

## Options

| Option | Result |
|---|---|
| Evict the file with `POSIX_FADV_DONTNEED` before a scan | Not enough alone: it skips pages that another process is reading or has mapped. Readers of a running run would also evict the feed that hosts are about to read |
| Write the unproven bytes again | Not built. A reader must not write, and it needs free space on a disk that has just been full |
| Read everything with `O_DIRECT` | Not built. A scan makes two small reads per frame, and a restart would read 18 GB beside the commits |
| Flush, then compare the cache with direct reads of 1 MiB, from the end of what the manifest covers | Chosen. A manifest is written only after a successful flush, so at most 256 MiB and one write are unproven |

The comparison is `Disk::find_durable_end`, in the one scanner that replicas and all readers use. `lomond verify` compares whole files, so it now reads
each copy from its device once. A process whose flush fails also evicts the file, and the single-copy store fails every later flush.

## Wrong guess

That a failed direct read means that nothing from its offset on is stored. One unreadable sector fails the whole request, which would have discarded up
to 1 MiB of acknowledged records before it. The read is repeated in sectors.
