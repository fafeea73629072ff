# Liars keep honest nodes congested with false timestamps

Open. Found by simulator seed 2005277 at de926719, which ran past its timeout. It is also part of [liar_supersedes_handovers](liar_supersedes_handovers.md).

**Cause.** A connection's queueing delay comes from its peer's timestamps. A node takes itself for congested if over half of its recent bytes were delayed, and those exceed about 1 MB/s
with the default limits. Under a light load, liars can supply them. All nine honest nodes of 13 then measured 1 s for good, acked only every 240 ms, and extended their timeouts.
A receipt took 10 to 30 s. Only time is lost.

**Why it is not fixed.** Requiring over `f` delayed connections would be safe, but a slow link that is shared fairly delays only the few busiest ones, which looks the same.
A higher least rate would hide the congestion of such a link. Neither was tried.

**Seed 3008533 at 9b12e291** ran past the progress timeout with the same signs. Three liars of 11 sent batches without a pause, and the honest nodes reported `Congested`, with a write interval of 240 ms at a round trip
of 4 ms. One batch that its sender had pushed to a liar first took 5 s until its delivery. A node refuses after 2 s without the token, and the simulated producer then picks one of four siblings at random, so
the token kept moving. That producer got 76 receipts in 600 s, at most 55 s apart. It was slow and never stalled. The check has no exemption for this.
