"""`scenarios/absent-member.toml` ends with SHARE_EXCEEDED for its busiest firm, if the machine forms small batches.

A busy machine forms larger ones, which fit, and fails the scenario with OVERLOADED instead.
"""

from pathlib import Path

import harness

report = harness.run_testbed(Path(__file__).parents[3] / "scenarios" / "absent-member.toml")
harness.require(report["passed"], f"VIOLATION: {report['missed_expectations']}")
print("ok")
