// Takes a job's files in turn, holds each against those before it, and notes its records.
#pragma once

#include "dataset/audit/audit.hpp"
#include "dataset/contents.hpp"
#include "dataset/draft.hpp"
#include "dataset/series.hpp"

namespace tidewright::dataset {

class Admission {
 public:
  // What the files so far have shown.
  struct Seen {
    std::set<std::string> repeated;     // the variables that several files have
    std::set<std::string> given_units;  // the names in [field.units] that some file has
    Series series;
    bool is_time_named = false;      // some file has what [field] time_coordinate names
    bool has_windless_file = false;  // which lacks a horizontal wind
    Directions directions;
    Grounds grounds, rivals;
  };

  explicit Admission(Draft& draft) : draft_(draft) {}

  // `pairing` and `records` are those of the file's pattern.
  Result<> add_file(const Contents& contents, Pairing& pairing, std::vector<Records>& records);
  const Seen& seen() const { return seen_; }
  // The sign that turns that variable's first file to the field's direction.
  double first_direction(std::size_t v) const;

 private:
  Result<> check_methods(const Contents& contents) const;
  Result<std::uint32_t> admit(std::size_t v, const cf::Survey& found, field::Layout layout);
  Result<> check_calendar(const cf::Survey& found) const;

  Draft& draft_;
  const Request& request_ = draft_.request;
  const std::vector<std::string>& names_ = draft_.names;
  std::vector<std::optional<cf::Survey>>& firsts_ = draft_.firsts;
  std::optional<cf::Survey>& first_ = draft_.first;
  field::Description& field_ = draft_.field;
  Seen seen_;
};

}  // namespace tidewright::dataset
