# The P&L plot ended with the opposite sign of the total

**Cause.** The plot values positions at their last fill prices, because it reads no feed. The total values them at the close.

**Fix.** Each series ends with a dot at the stated total, beyond the time axis. Extending the axis to the close would squeeze a morning's fills into a corner.

**Test.** `test_pnl_plot_ends_at_the_stated_total`.
