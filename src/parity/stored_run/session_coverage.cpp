#include "parity/stored_run/session_coverage.h"

#include "adapters/session/client_tokens.h"

namespace lomond {

SessionCoverage get_session_coverage(const SessionHeader& header) {
  if (!is_outside_client(header.config)) return {};
  return {.is_replayable = false, .has_profit = false, .is_whole_without_seal = true, .has_text_tokens = true};
}

}  // namespace lomond
