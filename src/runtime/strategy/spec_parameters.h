// The parameters of a strategy's entry in the spec.
#pragma once

#include <algorithm>

#include "base/error.h"
#include "base/text/suggestion.h"
#include "base/text/units.h"
#include "lomond/strategy.h"
#include "runtime/stream/session_config.h"
#include "runtime/stream/shared_inputs.h"

namespace lomond {

// Remembers which names the strategy asks for, so that the others can be reported as unknown.
class SpecParameters final : public Parameters {
 public:
  explicit SpecParameters(const std::vector<Parameter>& parameters) : parameters_(parameters) {}

  std::int64_t get_integer(std::string_view name, std::int64_t default_value) const override {
    return get_value(name, default_value, "an integer");
  }

  double get_number(std::string_view name, double default_value) const override {
    const Parameter* parameter = find_parameter(name);
    const auto* integer = parameter != nullptr ? std::get_if<std::int64_t>(&parameter->value) : nullptr;
    return integer != nullptr ? static_cast<double>(*integer) : get_value(name, default_value, "a number");
  }

  bool get_boolean(std::string_view name, bool default_value) const override {
    return get_value(name, default_value, "true or false");
  }

  std::string get_string(std::string_view name, std::string_view default_value) const override {
    return get_value(name, std::string(default_value), "a string");
  }

  Duration get_duration(std::string_view name, Duration default_value) const override {
    if (find_parameter(name) == nullptr) return default_value;
    const std::string text = get_value(name, std::string(), "a duration such as \"5ms\"");
    try {
      return parse_duration(text);
    } catch (const InputError& error) {
      throw InputError("parameter '{}': {}", name, error.what());
    }
  }

  std::string get_file_content(std::string_view name) const override {
    const Parameter* parameter = find_parameter(name);
    const auto content = parameter != nullptr ? read_parameter_file(*parameter) : std::nullopt;
    if (!content) throw InputError("parameter '{}' must be given, with a file name", name);
    return std::string(*content);
  }

  void check_all_used() const {
    for (const Parameter& parameter : parameters_) {
      if (std::ranges::find(requested_names_, parameter.name) == requested_names_.end()) {
        throw InputError("unknown parameter '{}'{}", parameter.name, suggest_name(parameter.name, requested_names_));
      }
    }
  }

 private:
  const Parameter* find_parameter(std::string_view name) const {
    requested_names_.emplace_back(name);
    const auto parameter = std::ranges::find(parameters_, name, &Parameter::name);
    return parameter == parameters_.end() ? nullptr : &*parameter;
  }

  template <typename Type>
  Type get_value(std::string_view name, Type default_value, std::string_view type_name) const {
    const Parameter* parameter = find_parameter(name);
    if (parameter == nullptr) return default_value;
    if (!std::holds_alternative<Type>(parameter->value)) throw InputError("parameter '{}' must be {}", name, type_name);
    return std::get<Type>(parameter->value);
  }

  const std::vector<Parameter>& parameters_;
  mutable std::vector<std::string> requested_names_;
};

}  // namespace lomond
