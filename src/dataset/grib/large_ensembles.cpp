#include "dataset/grib/large_ensembles.hpp"

#include "dataset/grib/octets.hpp"

namespace tidewright::dataset::grib {
namespace {

// Offsets count from 0 within the section, so each is one less than the octet in the WMO's manual.
constexpr std::size_t template_at = 7, member_at = 35, rest_at = 43;
constexpr std::uint64_t at_an_instant = 117, over_a_period = 118;

// Empty unless it has one of the two templates.
ByteView product_section_of(ByteView message) {
  const ByteView section = section_of(message, 4);
  if (section.size() < rest_at) return {};
  const std::uint64_t kind = number_in(section, template_at, 2);
  return kind == at_an_instant || kind == over_a_period ? section : ByteView();
}

}  // namespace

std::optional<double> member_of_large_ensemble(ByteView message) {
  const ByteView section = product_section_of(message);
  if (section.empty()) return std::nullopt;
  return static_cast<double>(number_in(section, member_at, 4));
}

std::optional<Bytes> with_small_ensemble(ByteView message) {
  const ByteView section = product_section_of(message);
  if (section.empty()) return std::nullopt;
  const std::size_t start = section.data() - message.data();
  Bytes small(message.begin(), section.begin() + member_at);
  small.resize(small.size() + 2);  // member 0 of 0
  append(small, message.subspan(start + rest_at));
  put_number(small, start, 4, section.size() - (message.size() - small.size()));
  put_number(small, start + template_at, 2, number_in(section, template_at, 2) == at_an_instant ? 1 : 11);
  put_number(small, 8, 8, small.size());
  return small;
}

}  // namespace tidewright::dataset::grib
