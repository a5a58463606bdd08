// A job's parameters, as its physics reads them.
#pragma once

#include <fmt/format.h>

#include <set>
#include <tidewright/physics.hpp>

#include "job/job.hpp"
#include "physics/complaint.hpp"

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

}  // namespace tidewright::physics
