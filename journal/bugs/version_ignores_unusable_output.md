# Bug: version_ignores_unusable_output

A model's lead, shown with the release binary.

**Symptom.** `rivenhall --version` and `--help` exited 0 with a closed standard output, or on a full disk.

**Cause.** Clap ignores the result of that write.

**Fix.** Unless the output is a terminal, the text is written like any command's result.

**Test.** `help_and_version_fail_with_an_unusable_output`.

**Cost.** `CLICOLOR_FORCE` no longer colors help that goes to a file or a pipe.
