# Bug: infinite_dependency_timeout

Found by a model tester of the clients.

**Symptom.** `dependency_timeout=math.inf` raised `InvalidInputError`, although docs/usage/python.md allowed it for every timeout.

**Cause.** The document. A node waits at most 600 s for a dependency, and the client's tests require the error.

**Fix.** The page and both docstrings name the maximum. Lowering the value silently would refuse a message after 10 minutes for an
application that asked to wait for ever.

**Test.** None is new. The tester's script asserts the old sentence, so it still fails.
