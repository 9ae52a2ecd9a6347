# How forecasters are compared

## Problem

Any forecaster covers more reads by leasing for longer, so coverage means nothing without its cost. And a forecaster fed
exact rows looks better than it can be on a node, which sees only requests.

## Decisions

- **Equal lease-hours.** Each five-minute cell is binned by its predicted probability, and a budget buys the most probable
  bins. "Same hour last week" is binary, so it gets small scores for the five hours around its demand, and can spend a
  larger budget on a margin. On the commit trace it covers 27% of arrival reads, as the trace's own description reports.
- **Live samples.** The test period reaches forecasters as Poisson counts. `sunkv` answers from the last outlook that it
  would have sent, refreshed when the model asks, so staleness and quantization are in its score.
- **No credit for reacting.** An arrival's first hour is scored with the forecast from before it.
- **Everyone pays for the reactive lease.** The first version charged only predicted hours. On the trace, the model then
  missed 98.4% of arrival reads at budget 1.00, against 73.1% for the baseline, although it missed far fewer of all reads
  (15.0% against 42.8%). It spent its budget on users who were already there, which the planner covers under any
  forecaster. Now the 30 minutes after a request are charged to all, and the same model missed 63.2%. This change was made
  after seeing that result, and it favours the model. `--lead 12h` gives a comparison with neither reaction nor that charge.

A run on 519,000 rows takes 4.3 s with 26 s of CPU time.

## CSV input

The reader parses a demand row in 0.5 µs. Of 67 rewritten forms of a demand file, two ordinary ones failed at first: line
ends of a lone carriage return, and offsets such as `+0000`. Both are read now. A region that differed in case or held a
control character silently became another region in the backtest. Case is now ignored, control characters are rejected, and
the report lists its regions, because a backtest has no list to check a misspelling against. Dates that start with the
day or the month, and thousands separators, are ambiguous and stay errors.
