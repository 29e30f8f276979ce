#include "spec/strategy_rejection.h"

#include "base/diagnostic.h"
#include "base/error.h"

namespace lomond {

void reject_strategies(RunSpec& spec, const StrategyErrors& errors) {
  std::string messages;
  for (std::size_t index = 0; index < errors.size(); ++index) {
    StrategySpec& strategy = spec.strategies.at(index);
    if (errors[index].empty() || !strategy.rejection.empty()) continue;
    strategy.rejection = errors[index];
    messages += fmt::format("lomond: {}\nThe strategy '{}' will be incomplete. The others run.\n", strategy.rejection,
                            strategy.sim.strategy.name);
  }
  if (!messages.empty() && std::ranges::count(spec.strategies, "", &StrategySpec::rejection) == 0) {
    throw InputError("{}", spec.strategies.front().rejection);
  }
  print_diagnostic("{}", messages);
}

}  // namespace lomond
