// Spares `submit` most of the messages of a large archive. One file of each kind is scanned, and is the model
// for those whose index differs from its own only as their times and members do; or if they have no index,
// for those of its size. Of such a file, only the last message and one for each time and member are read;
// without an index, one for each parameter of those. The rest is presumed.
//
// No result rests on a presumption. The job keeps a Roll of each file, and whoever opens the file to read its
// values scans all of it, and holds it to that. A file that has none of the job's variables is never
// presumed.
#pragma once

#include "dataset/cf/request.hpp"
#include "dataset/grib/asking.hpp"
#include "dataset/grib/index_file.hpp"
#include "dataset/recent.hpp"
#include "field/files.hpp"

namespace tidewright::dataset::grib {

// For each of some variables, a checksum of what its fields are, in any order. It is a file's only pin.
class Roll {
 public:
  explicit Roll(std::vector<std::string> variables)
      : variables_(std::move(variables)), sums_(variables_.size()) {}
  // An empty one, to be compared with the file's own. Nothing, if it has none.
  static std::optional<Roll> like_that_of(const field::File& file);
  // Of the job's variable of that number. 0 if the file has no roll.
  static std::uint32_t sum_in(const field::File& file, std::uint32_t variable);

  void add(const Field& field, const Label& label);
  void keep_in(field::File& file) const;
  Result<> check_against(const field::File& file) const;

 private:
  std::vector<std::string> variables_;
  std::vector<std::uint32_t> sums_;
};

// Safe on any thread.
class Likeness {
 public:
  // The fields of `variables` are looked for, or all if there are none. Indexes are read from `objects`.
  Likeness(platform::Objects& objects, std::vector<std::string> variables, std::size_t files);
  // Null, unless that job may presume anything.
  static std::shared_ptr<Likeness> for_job(platform::Objects& objects, const Request& request,
                                           std::vector<std::string> variables, std::size_t files);

  // As the free function. A presumed field has no ranges, and its header only serves to find its grid. A
  // field that is looked for and has a single level is never presumed, since its values may be sampled.
  Result<> label_all(platform::Objects& objects, const platform::Object& file, const TakeLabelled& take);

 private:
  struct Model;
  class Presumption;
  bool is_wanted(const Label& label) const;
  bool is_worth_it(std::size_t fields) const;
  Result<std::shared_ptr<const Model>> scan_model(platform::Objects& objects, const platform::Object& file,
                                                  std::optional<Index> index, const TakeLabelled& take);

  const std::vector<std::string> variables_;
  const std::size_t files_;
  IndexFinder indexes_;
  Recent<std::array<std::uint64_t, 3>, Model> models_;
  std::atomic<bool> has_scanned_ = false, has_worthy_file_ = false;
};

}  // namespace tidewright::dataset::grib
