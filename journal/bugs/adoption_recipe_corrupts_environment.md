# Bug: adoption_recipe_corrupts_environment

Found by a model tester of the operator's tools.

**Symptom.** If the environment file lacked a final line feed, the runbook's adoption appended its flag to the last credential.

**Cause and fix.** The recipe was wrong. It now ends the last line first, as the restore does.

**Test.** `lost_archive_is_adopted` runs the recipe with such a file.
