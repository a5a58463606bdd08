// Which members of one variable and file are those of another: by number, by label, or by the job's key.
#pragma once

#include <map>

#include "dataset/cf/survey.hpp"

namespace tidewright::dataset {

struct MemberId {
  bool is_labelled = false;
  double number = 0;  // or its place; or its label's, among all labels in the order in which they were seen

  auto operator<=>(const MemberId&) const = default;
};

// For the files of one entry of [field] files.
class Pairing {
 public:
  explicit Pairing(const Request& request) : is_by_place_(request.members_by_place) {}

  // In the file's order. None if it has no members.
  Result<std::vector<MemberId>> identify(const cf::Survey& found, bool is_wind);

  // Once all files are seen.
  Result<> check(std::size_t members) const;

  std::string name_of(MemberId member) const;
  // To end a message on what a member lacks. Empty unless labels that differ may be the cause.
  std::string advice() const;
  std::optional<field::Decision> decision() const;

 private:
  struct First {
    cf::Members::Kind kind;
    std::string path, name, along;
  };

  bool is_by_place_;
  std::optional<First> first_;
  std::optional<First> selected_;  // a variable that was selected from labelled members
  std::map<std::string, double> places_of_labels_;
  bool have_labels_differed_ = false;
  // By the component's name: a file in which it has no members, and one in which it has.
  struct OfOne {
    std::string path, named_in;
  };
  std::map<std::string, OfOne> winds_of_one_;
  std::map<std::string, std::string> winds_with_members_;
};

}  // namespace tidewright::dataset
