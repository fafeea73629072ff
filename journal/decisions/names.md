# Standard names for types

Several types had invented names that told a new reader nothing. Each was renamed with its module, variables, tests and mutants.
Earlier entries and the patches in `experiments/` keep the old names.

| Old | New |
|---|---|
| `Tally` | `VoteTracker` |
| `Lineage` | `IncarnationHistory` |
| `Findings`, `CopyFindings` | `ValidationCache`, `CopyValidationCache` |
| `Overdraft`, `ProducerOverdraft` | `QuotaOverage`, `ProducerQuotaOverage` |
| `Adoption` (the state of a recovery) | `RecoveryAttempt` |
| `Settlement` (the wait after a recovery) | `RecoveryBarrier` |
| `Remoteness` | `RelativeQuorumLatency` |
| `Pace` | `TokenBucket` |
| `Protection` | `ShardVerificationMode` |
| `Knowledge` | `IncarnationView`; in the membership model `AcceptorState` |
| `show_batch`, `show_unblocked` | `emit_batch`, `emit_unblocked` |

The hashes of simulator seeds 0 to 299 were the same before and after.

These stay, because users see the term and a rename would give one thing two names: `Holder` (a metric and the status), `Spare`, `Outline`
and `CarriedRecord` (file suffixes), `Opening` (errors and a rejection reason) and `Intake` (the simulator's coverage table).
