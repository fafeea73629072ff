# Bug: chart_accepts_invalid_values

Found by a model tester who used the Helm chart from its manual.

**Symptom.** `helm upgrade` succeeded with each of these values:

- No `clients`, which replaced the list by an empty one, and so revoked every client.
- A truncated file, or a path from `--set` instead of `--set-file`. A running node keeps its previous files, so only its next start would fail.
- `storage.data_directory`, `listen.http` or `node_id` in `settings`, which the chart replaced silently.
- The memory limit `2e9`, which is valid in Kubernetes and not in `node.toml`.

Two equal ports, or the size `100GiB`, failed only at the StatefulSet, which Helm applies after the ConfigMaps.

**Fix.** The schema and the templates refuse all of them before anything is applied. A file that is TOML but invalid for a node still passes, so
`rivenhall node check` remains necessary.

**Test.** `test_invalid_values_are_refused`.
