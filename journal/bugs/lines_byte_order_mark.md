# Bug: lines_byte_order_mark

Found by a model tester of the ledger and the recipes.

**Symptom.** `cat a b | rivenhall publish --lines` certified the byte-order mark of the second file.

**Cause.** Only line 1 was stripped, and a unit test asserted that, against docs/usage/cli.md.

**Fix.** Every line is stripped. A mark within a line, which results if the first file has no final line ending, is refused.

**Test.** `lines_lose_only_their_ending_and_the_byte_order_mark`, with its expectation corrected, and
`file_that_was_appended_to_an_unterminated_line_is_refused`; both fail without the fix. The tester's script passes.

**Cost.** None expected; not measured.
