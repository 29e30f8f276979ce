# Millions of open orders put a gateway into a crash loop

Found by the tester of outside clients, a model.

- **Symptom.** With 3.4 M open orders at the end of the tape, the gateway failed repeatedly with `record size=141974908 exceeds
  134217728`.
- **Cause.** All reports of an exchange share one record, and only the open orders of each instrument were limited.
- **Fix.** An Enter Order is rejected with `a` while its session has 2 M open orders. Splitting the record was rejected, because
  recovery and the audit rely on an exchange being atomic.
- **Cost.** Sessions can no longer have between 2 M and about 3 M open orders.
- **Test.** `RefusesAnEnterOrderWhileTooManyOrdersAreOpen`, with a limit of 2. The full size was not run again.
