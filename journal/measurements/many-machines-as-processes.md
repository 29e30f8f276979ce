# Start-up and connections with many machines

`bench/machine_scaling.py` runs the night's 300 strategies on machines that are processes. These are single runs shortly before 562d650, on 8 cores that other work shared, so their wall times say nothing about a quiet cluster.

| Machines | Connections | Accepted by the median machine | By the busiest | Bytes until all nodes were ready | CPU seconds until then: launcher, busiest agent |
|---|---|---|---|---|---|
| 125 | 10,507 | 42 | 450 | 118 MB | 0.38, 0.30 |
| 250 | 22,002 | 42 | 998 | Not recorded | Not recorded |

The median machine's count does not grow. The feed's replicas do: at 250 machines each publisher held 24 connections to them, which was 498 on one replica. The coordinator and the controller have one for each
gateway, host or machine. With 250 machines, start-up took about a minute on those cores, so **1,000 were not run**. On 65 separate machines it takes 1.0 to 2.1 s.

The launcher used to encode the plan for each machine, and sent it, the machine list and the first configuration uncompressed. It now compresses each once. That change was not measured by itself.
