# A clock offset hid a constructor's exception on one path

**Found by** a model that read the code.

**Symptom.** A constructor that threw only on `live` gave `incomplete` instead of `strategy` if the paths had different values of `clock_offset` (V5).

**Cause.** A one-sided failure proves nothing if the clocks differ. That rule also covered the constructor, which has no context and so no clock.

**Fix.** The constructor is exempt from it.

**Test.** `test_constructor_exception_on_one_path_diverges_despite_a_clock_offset`.
