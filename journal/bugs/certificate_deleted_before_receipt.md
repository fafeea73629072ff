# Bug: certificate_deleted_before_receipt

Found by a model tester of the clients.

**Symptom.** A producer that requested certificates over a slow link got `OUT_OF_RANGE` for most of 20,000 certified messages, and
ended unknown.

**Cause.** Certificates are built from the log when their receipts are sent. By then the log was deleted, and the error discarded
the receipts.

**Fix.** The receipt of a deleted message is sent without a certificate. The client still checks its fingerprint.

**Rejected.** Holding the log would let a producer that does not read fill the disk. Keeping the certificates in memory takes up
to 16 KiB per message of a few bytes. A named consumer does hold messages, and thereby their certificates.

**Test.** `message_that_is_deleted_before_its_receipt_is_read_still_gets_it` failed with `OUT_OF_RANGE` before. The script gets
all 20,000 receipts.

**Cost.** That certificate is still lost at this node, and a client must accept its absence. A released client reports it as an
invalid response, so its outcome stays unknown.
