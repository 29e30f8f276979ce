// Leaves a thread blocked in fgetc, which holds that stream's lock, and buffered text in the file `output_path`.
#include <unistd.h>

#include <array>
#include <cstdio>
#include <stdexcept>
#include <thread>

#include "lomond/strategy.h"

namespace {

class StreamReadingStrategy final : public lomond::Strategy {
 public:
  explicit StreamReadingStrategy(const lomond::Parameters& parameters)
      : output_path_(parameters.get_string("output_path", "")) {}

  void on_stop(lomond::StrategyContext& /*context*/) override {
    output_ = std::fopen(output_path_.c_str(), "a");
    std::array<int, 2> descriptors{};
    if (output_ == nullptr || pipe(descriptors.data()) != 0) throw std::runtime_error("cannot open the streams");
    std::fputs("stopped\n", output_);
    input_ = fdopen(descriptors[0], "r");
    std::thread(std::fgetc, input_).detach();
    while (ftrylockfile(input_) == 0) {
      funlockfile(input_);
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
  }

 private:
  std::string output_path_;
  std::FILE* output_ = nullptr;
  std::FILE* input_ = nullptr;
};

}  // namespace

LOMOND_EXPORT_STRATEGY(StreamReadingStrategy)
