# `CourierAcksLag` could not fire before the first ack

An independent tester, a model, listed it as a lead in its report on the operator's tools. A station that has never heard from the
base exports no `base_news_age_seconds`, so the rule had no series.

The rule now falls back to the age of the station's oldest pending file. The test is the last one in
`packaging/prometheus/alerts_test.yml`.
