#include "dataset/cf/members.hpp"

#include <fmt/format.h>

#include <numeric>
#include <set>

namespace tidewright::dataset::cf {
namespace {

constexpr std::uint64_t members_max = 65'536;

Result<std::vector<double>> read_numbers(const Variable& variable) {
  const Dimension* along = variable.dimension(member);
  if (along && (along->length == 0 || along->length > members_max))
    return variable.refuse(fmt::format("it has {} members; write from 1 to {}", along->length, members_max));
  if (const Array* numbers = along ? variable.coordinate(member) : find_lone(variable, member))
    return variable.values_of(*numbers);
  std::vector<double> places(along && along->length > 1 ? along->length : 0);
  std::iota(places.begin(), places.end(), 0);
  return places;
}

// The first strings along their dimension that tell them all apart, or else the first that there are.
Result<> read_labels(const Variable& variable, Members& found) {
  const Dimension* along = variable.dimension(member);
  if (!along || variable.coordinate(member)) return {};
  for (const Array* other : variable.attached()) {
    if (other->type != Type::other || other->dimensions.empty() || other->dimensions[0] != *along) continue;
    Result<std::vector<std::string>> labels = variable.labels_of(*other);
    if (!labels && along->length == 1 && labels.error().kind != Error::Kind::unavailable) continue;
    TW_TRY(labels);
    if (labels->size() != along->length) continue;
    if (along->length > 1 && std::set(labels->begin(), labels->end()).size() == along->length) {
      found.labels = std::move(*labels);
      found.loose_labels.clear();
      break;
    }
    if (found.loose_labels.empty()) found.loose_labels = std::move(*labels);
  }
  return {};
}

}  // namespace

Result<Members> read_members(const Variable& variable) {
  Result<std::vector<double>> numbers = read_numbers(variable);
  TW_TRY(numbers);
  Members found{std::move(*numbers)};
  TW_TRY(read_labels(variable, found));
  return found;
}

}  // namespace tidewright::dataset::cf
