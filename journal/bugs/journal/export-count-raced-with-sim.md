# A regression script counted reports that no export shows

`failed_launch_forgets_moves` cuts the power when either path has received 30 reports, and requires that the export of either has 30. It failed now and then.

In four runs of four, `live` had received 30 and exported 29, and `sim` exported 32. The 30th report of `live` is committed in a forecast, and only the next record says that it was delivered.
So the script passes only if `sim` is not behind `live` at the power loss. Nothing is lost, and release 5b9f063 behaves alike.

`tests/promises/test_failed_resumption.py` has the same faults. It waits for both paths, and requires each path's received fills on two disks, forecasts included.
