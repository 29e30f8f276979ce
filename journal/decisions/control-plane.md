# Placement, failure detection and the coordinator

## Problem

Every node must recover with no operator, a local run must leave no process behind, and no step may grow with the message rate.

## Options

| Option | Consequence |
|---|---|
| The coordinator places nodes and detects failures, with a standby | It needs the journal to start, and the journal needs placement. Something must still restart it |
| The launcher places nodes, and a supervisor on each machine restarts them. The coordinator only moves the window | The launcher is a single point of failure, but it has to stop the run when it dies anyway, and the same command resumes |

The second was built. A restarted coordinator takes the place of a standby: it fences its stream and reads one record.

## Details that mattered

- **The supervisor owns listening sockets.** A restart keeps its ports, and peers that connect meanwhile wait in the backlog.
- **Timeouts count timer ticks, not elapsed time.** On 2 cores with 1,100 processes, or after a pause of a whole machine,
  elapsed time would blame healthy nodes and strategies.
- **A restarted host first reports that it needs everything.** Otherwise the base could rise to its predecessor's last report
  while it subscribes, and engines would refuse a range that it was just promised.
- **A machine stops its own nodes after one failure timeout without the launcher,** which moves them after two.
- **Injected network faults first also hit a node's socket to its supervisor.** A connection reset was then really a kill.
  Local sockets are now exempt.
- **Two modules each defined `kPathNames` as an inline variable.** The linker kept one, and the first complete run crashed in
  its verdicts.
- **A static unwinder aborted when a plugin threw.** Linking `libgcc_s` fixed it but added a dependency. Starting one
  backtrace in each copy of the unwinder when the plugin loads fixes it too.

An elected controller has since replaced the launcher's part and the machines' leases; see [controller.md](controller.md).
