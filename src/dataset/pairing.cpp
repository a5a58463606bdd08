#include "dataset/pairing.hpp"

#include <fmt/format.h>

namespace tidewright::dataset {
namespace {

using enum cf::Members::Kind;

constexpr const char* key_advice =
    R"(if every file has the same members in the same order, set [field] pair_members = "by place")";

}  // namespace

Result<std::vector<MemberId>> Pairing::identify(const cf::Survey& found, bool is_wind) {
  const auto& [kind, along, numbers, labels, is_selected, named_in] = found.members;
  if (is_wind && numbers.empty()) {
    if (!named_in.empty() || !winds_of_one_.contains(found.name))
      winds_of_one_[found.name] = {found.path, named_in};
  } else if (is_wind) {
    winds_with_members_.try_emplace(found.name, found.path);
  }
  if (is_selected && (is_wind || !found.steady)) selected_ = {kind, found.path, found.name};
  std::vector<MemberId> members;
  if (numbers.empty()) return members;
  // The control's scalar, such as its land, may serve members of any kind.
  if (const bool is_controls = !is_wind && numbers == std::vector{0.0}; !is_controls) {
    if (!first_) first_ = {kind, found.path, found.name, along};
    const bool is_one_dimension = found.path == first_->path && along == first_->along;
    if (!is_by_place_ && !is_one_dimension && (kind != first_->kind || kind == unnamed))
      return found.refuse(fmt::format(
          "neither numbers nor unique labels pair its members with those of \"{}\" in {}; number them, or {}",
          first_->name, first_->path, key_advice));
  }
  const std::size_t known = places_of_labels_.size();
  for (std::size_t m = 0; m < numbers.size(); ++m) {
    if (kind == labelled && !is_by_place_)
      members.push_back(
          {true, places_of_labels_.try_emplace(labels[m], places_of_labels_.size()).first->second});
    else
      members.push_back({false, is_by_place_ && numbers.size() > 1 ? static_cast<double>(m) : numbers[m]});
  }
  have_labels_differed_ |= known > 0 && places_of_labels_.size() == known + members.size();
  return members;
}

Result<> Pairing::check(std::size_t members) const {
  if (members == 1) return {};
  for (const auto& [name, one] : winds_of_one_) {
    const auto others = winds_with_members_.find(name);
    if (selected_ || (one.named_in.empty() && others == winds_with_members_.end())) continue;
    return cf::refusal(
        one.path, name,
        (one.named_in.empty()
             ? fmt::format("it has no members here, but has them in {}", others->second)
             : fmt::format("its {} shows that it is of one member, and the wind has several", one.named_in)) +
            "; supply every member's, or repeat it along their dimension if it serves all");
  }
  if (!selected_) return {};
  return cf::refusal(selected_->path, selected_->name,
                     "its label shows that it is of one member, and the wind has several; give it all the "
                     "members, or drop the label if it serves all");
}

std::string Pairing::name_of(MemberId member) const {
  for (const auto& [label, place] : places_of_labels_)
    if (member == MemberId{true, place}) return fmt::format("\"{}\"", label);
  return fmt::format("with number {}", member.number);
}

std::string Pairing::advice() const {
  return have_labels_differed_ ? fmt::format(". The members' labels differ from file to file: {}", key_advice)
                               : "";
}

std::optional<field::Decision> Pairing::decision() const {
  if (!first_) return std::nullopt;
  const std::string subject = "pairing of members";
  if (is_by_place_) return field::Decision{subject, "in the files' order", "the key pair_members"};
  if (first_->kind == unnamed)
    return field::Decision{subject, "in the file's order",
                           fmt::format("its one dimension \"{}\"", first_->along)};
  return field::Decision{subject, first_->kind == numbered ? "equal numbers" : "equal labels",
                         fmt::format("the coordinates of \"{}\"", first_->along)};
}

}  // namespace tidewright::dataset
