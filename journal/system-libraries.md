# Libraries that Debian does not link statically

The program depends only on libc and libm, so that a cluster is installed by copying one file.

| Library | Obstacle | Decision |
|---|---|---|
| prometheus-cpp 1.0.1 | Debian has only shared objects | Not used. Linking it would stop the program from starting without the package, and a plugin would remove metrics from machines that have only the one file |
| libpcap 1.10.3 | `libpcap.a` needs D-Bus, which needs a shared libsystemd | Loaded with `dlopen` when a capture is read. No other use of the program needs it |

The metrics defect was that counters such as `cpu_ms.<stage>` lost their suffix, so a host reported one series twice.
Series are now keys of a map, which cannot repeat, and a test has a real Prometheus server scrape a running cluster.
