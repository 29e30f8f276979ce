# Libraries that Debian does not link statically

The program depends only on libc and libm, so that a cluster is installed by copying one file.

| Library | Obstacle | Decision |
|---|---|---|
| prometheus-cpp 1.0.1 | Debian has only shared objects | Not used. Linking it would stop the program from starting without the package, and a plugin would remove metrics from machines that have only the one file |
| libpcap 1.10.3 | `libpcap.a` needs D-Bus, which needs a shared libsystemd | It was loaded with `dlopen`, and is no longer used; see below |

The metrics defect was that counters such as `cpu_ms.<stage>` lost their suffix, so a host reported one series twice.
Series are now keys of a map, which cannot repeat, and a test has a real Prometheus server scrape a running cluster.

libpcap refuses a pcapng file whose interfaces differ in link type or snapshot length, or whose sections differ in byte order. `mergecap`
writes such files. Wireshark's libwiretap reads them, but it is a shared library that needs GLib, and it opens only paths, not a decompressed
stream. `src/tape/capture_file.cpp` parses both formats in 150 lines instead.
