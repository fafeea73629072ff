# Filtered subscriptions beside a full one

## Problem

With 1,000 to 3,500 filtered subscriptions, a full subscription of the same client name had a p99 of 0.8 to 8 s, although no thread was
saturated. Each filtered call reserved 3 MiB of the client's 16 MiB, and then waited for the filter budget. The full subscription
therefore got one response of 192 KiB for each pass through all filtered calls.

## Options

| Option | Result |
|---|---|
| Three filtered calls at a time may reserve | The prototype: p99 23 to 32 ms. Filtered calls still queue behind the client's replays, at 3 MiB each |
| A third share of the response pool | Not built: one client could take the whole pool |
| No reservation before the response is built; one turn at a time bounds the memory | The full subscription was fixed, and the filtered ones became slower |
| **The same with eight turns** | Chosen. A response up to 8 KiB never enters the pool |

## Measurements

`scenarios/filtered-subscriptions.toml` on 8 shared cores at a load average of about 50, with the nodes at normal priority. The 2,000
filters together match all 500,000 messages of their period. Three alternating runs, in ms:

| Build | Full: p99 | Filtered: p50 | Filtered: thousands of messages received |
|---|---|---|---|
| 5fc7d67 | 4,628; 6,397; 4,490 | 205; 377; 94 | 87; 403; 123 |
| One turn | 79; 57; 142 | 557; 508; 557 | 69; 159; 148 |
| Eight turns, run later and alone, at a load average of 36 to 59 | 26; 56; 32 | 410; 442; 328 | 366; 222; 245 |

I had not expected a single turn to matter, since the budget is half of a thread anyway. My explanation is that passing it on takes a round
of the scheduler, where the old pool admitted five calls per round. In three alternating runs on an overloaded machine, the filtered
subscriptions received 800 to 5,900 messages with one turn, and 11,000 to 34,000 with eight.

**Open.** In no run did the filtered subscriptions keep up. One that is further behind than the batch cache, 1.3 s here, reads a whole
batch from the log for each match, and so stays behind. Sharing those reads between subscriptions is not built.

**Test.** `filters_that_exceed_their_budget_delay_no_full_subscription_of_their_client` counts responses, and failed before.
