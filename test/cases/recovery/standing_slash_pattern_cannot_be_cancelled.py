#!/usr/bin/env python3
"""A standing pattern "/" of release 0.3.0 cannot be cancelled by that pattern after an upgrade.

Promise (docs/base.md#ask-for-a-file): it lasts "until you give the same pattern to `request cancel`".
Got: exit code 2. The error suggests '*', which also cancels every other request.
CONTROL=1 uses the pattern "camera/".
"""
import os

import operator_harness
from operator_harness import BINARY, IS_CONTROL, Node, report_verdict

pattern = "camera/" if IS_CONTROL else "/"
operator_harness.BINARY = os.environ["COURIER_0_3_0"]
base = Node("base", "base", is_started=False)
base.start_daemon(operator_harness.BINARY)
for standing_pattern in (pattern, "events"):
    base.run_command("request", "expedite", "--standing", standing_pattern)
base.stop_daemon()
operator_harness.BINARY = BINARY
base.start_daemon()
result = base.run_command("request", "cancel", pattern, check=False)
remaining = base.run_command("request", "list").stdout.splitlines()
report_verdict(len(remaining) == 1, f"cancel exits {result.returncode}: {result.stderr[:70]!r}; open: {remaining}")
