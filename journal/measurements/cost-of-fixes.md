# Cost of the bug fixes

Alternating runs on one machine with 32 cores. The spread hides any difference in throughput.

| Commit | `local-throughput`, messages/s | `idle-latency`, completion p50 in ms |
|---|---|---|
| 7fc9b6a | 85,407; 212,853; 113,997 | 4.8; 4.8; 4.9 |
| 73aeb2a | 98,354; 192,279; 129,976 | 5.2; 4.9; 4.9 |

A later series, after peer connections began to flush at 32 KiB. The median throughput is 22% lower, which is within the release's spread.

| Commit | `local-throughput`, messages/s | `idle-latency`, completion p50 in ms |
|---|---|---|
| 7fc9b6a | 100,702; 218,434; 200,937 | 4.6; 4.5; 4.5 |
| 8652728 | 125,367; 183,501; 156,200 | 5.5; 5.6; 6.8 |

With all fixes but one of archive replays, the median throughput is 8% lower, again within that spread. An idle message takes about 1.4 ms longer.

| Commit | `local-throughput`, messages/s | `idle-latency`, completion p50 in ms |
|---|---|---|
| 7fc9b6a | 87,791; 174,265; 166,590 | 5.6; 4.9; 5.1 |
| 7b76f2a | 151,217; 187,989; 152,558 | 7.0; 6.1; 6.7 |
