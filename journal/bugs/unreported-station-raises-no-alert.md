# A station that never reported raised no alert

**Found by** an independent tester (a model), and listed in the README's known issues.

**Cause.** Every rule for a station compares a value from its report or its last contact. A station that fails at its installation has only `courier_node_info`.

**Fix.** `CourierStationNeverReported` fires for a station without a report that Prometheus already listed 7 to 14 days ago. `for: 7d` was rejected, because one failed scrape restarts that timer.

**Cost.** An enrolled spare station raises the alert until it is silenced or revoked. Prometheus must retain over 7 days.

**Test.** The last group of `packaging/prometheus/alerts_test.yml`, which fails without the rule.
