# Committees of 256 to 1,000 machines

Each run's questions were written down before it started. One machine cannot answer them: it simulates 256 replicas with a model of the CPU
and of TCP, or runs one real node among scripted peers, and on 64 machines the simulator had missed every effect of starvation.

## 256 machines of 4 cores

1. Does `scale-256.toml` drain, where the relays collapsed, and how near is the 90th percentile subscriber to the simulated 527 ms?
2. What does a node cost in CPU, memory and bytes with 255 real connections?
3. Do the start and the records work at this size? A run of 1,000 machines costs too much to learn that there.

## 1,000 machines of one core

1. Does `scale-1000.toml` drain with intervals of 1 s, where every earlier trial collapsed, and does it recover after a third are killed?
2. Does a node start in under a minute and stay below 1 GiB with 999 real connections?
3. How much of the core is left? If enough, do the default intervals hold?
