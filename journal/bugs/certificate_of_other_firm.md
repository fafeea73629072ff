# Bug: certificate_of_other_firm

Found by a model tester of the clients.

**Symptom.** A client that could only publish as `payments` got the certificate of another firm's `payments`, and confirmed a
guessed payload with it.

**Cause.** The check compared the subject and the producer's name, which is unique only within a firm.

**Fix.** The publish permission counts only for a message of the node's own firm. The other checks of a producer's or consumer's
name apply only to the node's own firm.

**Test.** `publish_permission_gives_no_certificate_of_another_firms_producer` failed before. The tester's script now gets
`PERMISSION_DENIED`.

**Cost.** None.
