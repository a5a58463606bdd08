// A job's parameters, as its physics reads them.
#pragma once

#include <fmt/format.h>

#include <set>
#include <tidewright/physics.hpp>

#include "job/job.hpp"
#include "physics/calls/complaint.hpp"

namespace tidewright::physics {

class JobParameters final : public Parameters {
 public:
  JobParameters(const job::Physics& physics, Complaint& complaint)
      : given_(physics.parameters), complaint_(complaint) {}

  bool has(std::string_view name) const override { return given_.contains(*asked_.emplace(name).first); }
  double number(std::string_view name) const override { return get<double>(name, "1.0"); }
  std::span<const double> numbers(std::string_view name) const override {
    return get<std::vector<double>>(name, "[1.0, 2.0]");
  }
  bool flag(std::string_view name) const override { return get<bool>(name, "true"); }
  std::string_view text(std::string_view name) const override { return get<std::string>(name, "\"text\""); }
  bool is_text(std::string_view name) const override {
    return has(name) && std::holds_alternative<std::string>(given_.at(std::string(name)));
  }

  const std::set<std::string>& asked() const { return asked_; }

 private:
  template <class T>
  const T& get(std::string_view name, std::string_view example) const {
    const bool given = has(name);
    if (const T* value = given ? std::get_if<T>(&given_.at(std::string(name))) : nullptr) return *value;
    complaint_.misuse(fmt::format("needs physics.parameters.{}, which {}; write parameters = {{ {} = {} }}",
                                  name, given ? "has another type" : "is missing", name, example));
  }

  const std::map<std::string, job::Physics::Parameter>& given_;
  Complaint& complaint_;
  mutable std::set<std::string> asked_;
};

// What a seed file, a release or an earlier job gives one particle.
class StartingValues final : public Parameters {
 public:
  // It sets `taken`, which has a place for each name, for those whose numbers are asked for.
  // A release has NaN for what only an earlier job's particles bring. Any other NaN is a value.
  StartingValues(const std::vector<std::string>& names, std::span<const double> values, bool is_released,
                 std::span<std::uint8_t> taken, Complaint& complaint)
      : names_(std::span(names).first(std::min(names.size(), values.size()))),
        values_(values),
        is_released_(is_released),
        taken_(taken),
        complaint_(complaint) {}

  bool has(std::string_view name) const override {
    const std::size_t place = place_of(name);
    return place < names_.size() && !(std::isnan(value_at(place)) && is_released_);
  }
  double number(std::string_view name) const override {
    const std::size_t place = place_of(name);
    if (place == names_.size()) refuse(name);
    taken_[place] = 1;
    return value_at(place);
  }
  bool flag(std::string_view name) const override { return number(name) != 0; }
  std::span<const double> numbers(std::string_view name) const override { refuse(name); }
  std::string_view text(std::string_view name) const override { refuse(name); }
  bool is_text(std::string_view) const override { return false; }

 private:
  std::size_t place_of(std::string_view name) const {
    return std::ranges::find(names_, name) - names_.begin();
  }
  double value_at(std::size_t place) const {
    if (const std::string_view flaw = job::Seed::flaw_of(values_[place]); !flaw.empty())
      complaint_.misuse(fmt::format("takes up '{:.200}', but that {}", names_[place], flaw));
    return values_[place];
  }
  [[noreturn]] void refuse(std::string_view name) const {
    complaint_.misuse(fmt::format(
        "needs the starting value '{:.200}', but the job gives only the numbers [{}]; see particles.values "
        "and particles.from",
        name, fmt::join(names_, ", ")));
  }

  std::span<const std::string> names_;
  std::span<const double> values_;
  bool is_released_;
  std::span<std::uint8_t> taken_;
  Complaint& complaint_;
};

}  // namespace tidewright::physics
