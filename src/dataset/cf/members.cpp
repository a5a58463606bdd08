#include "dataset/cf/members.hpp"

#include <fmt/format.h>

#include <numeric>
#include <set>

namespace tidewright::dataset::cf {
namespace {

constexpr std::uint64_t members_max = 65'536;

// The first strings along the dimension that tell its members all apart, if any do.
Result<std::vector<std::string>> read_labels(const Variable& variable, const Dimension& along) {
  for (const Array* other : variable.attached()) {
    if (other->type != Type::other || other->dimensions.empty() || other->dimensions[0] != along) continue;
    Result<std::vector<std::string>> labels = variable.labels_of(*other);
    if (!labels && along.length == 1 && labels.error().kind != Error::Kind::unavailable) continue;
    TW_TRY(labels);
    if (labels->size() == along.length && std::set(labels->begin(), labels->end()).size() == along.length)
      return labels;
  }
  return {};
}

std::string attribute_with_a_member(const Variable& variable) {
  for (const auto* attributes : {&variable.array().attributes, &variable.container().attributes()})
    for (const auto& [name, attribute] : *attributes)
      if (is_any_of(name, {"grib_perturbationnumber", "perturbationnumber", "grib_number", "realization",
                           "realization_index", "variant_label", "ensemble_member", "member_id"}))
        return name;
  return {};
}

}  // namespace

Result<Members> read_members(const Variable& variable) {
  const Dimension* along = variable.dimension(member);
  if (along && (along->length == 0 || along->length > members_max))
    return variable.refuse(fmt::format("it has {} members; write from 1 to {}", along->length, members_max));
  if (const Array* coordinate = along ? variable.coordinate(member) : find_lone(variable, member)) {
    Result<std::vector<double>> numbers = variable.values_of(*coordinate);
    TW_TRY(numbers);
    return Members{Members::Kind::numbered, along ? along->name : coordinate->name, std::move(*numbers)};
  }
  const auto is_label = [&](const Array* other) {
    return other->type == Type::other && variable.role_of(*other) == member;
  };
  if (!along)
    return Members{.is_selected = std::ranges::any_of(variable.attached(), is_label),
                   .named_in = attribute_with_a_member(variable)};
  Result<std::vector<std::string>> labels = read_labels(variable, *along);
  TW_TRY(labels);
  std::vector<double> places(along->length > 1 ? along->length : labels->size());
  std::iota(places.begin(), places.end(), 0);
  const Members::Kind kind = labels->empty() ? Members::Kind::unnamed : Members::Kind::labelled;
  return Members{kind, along->name, std::move(places), std::move(*labels)};
}

}  // namespace tidewright::dataset::cf
