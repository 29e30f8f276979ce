# Pacing the work that the run does not wait for

**The questions for separate machines:** does a night get shorter if book building stays below the machines' CPU quota, if only the slowest sessions ask both peers, and if moves rest on long averages? What does each gain by itself?
