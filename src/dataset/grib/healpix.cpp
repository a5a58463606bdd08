#include "dataset/grib/healpix.hpp"

#include <fmt/format.h>

#include "dataset/grib/octets.hpp"
#include "field/rings/rings.hpp"

namespace tidewright::dataset::grib {
namespace {

// Offsets count from 0 within a section, so each is one less than the octet in the WMO's manual.
constexpr std::size_t shared_bytes = 30;  // up to the end of the Earth's shape, which both templates have

// Empty unless it is HEALPix's.
ByteView grid_section_of(ByteView message) {
  constexpr std::uint64_t healpix = 150, healpix_bytes = 42;
  const ByteView section = section_of(message, 3);
  return section.size() >= healpix_bytes && number_in(section, 12, 2) == healpix ? section : ByteView();
}

}  // namespace

std::optional<Grid> healpix_grid_of(ByteView message) {
  constexpr std::uint64_t along_the_grid = 0x08, at_centres = 4, usual_longitude = 45'000'000;
  const ByteView section = grid_section_of(message);
  if (section.empty()) return std::nullopt;
  const std::uint64_t nside = number_in(section, 31, 4), order = number_in(section, 40, 1);
  const bool is_whole =
      nside >= 1 && nside <= field::Rings::nside_max && number_in(section, 6, 4) == 12 * nside * nside;
  const char* flaw = !is_whole   ? "does not have the points of a whole globe"
                     : order > 1 ? "is in neither ring nor nested order"
                     : number_in(section, 35, 4) != usual_longitude ? "does not begin at 45° east"
                     : number_in(section, 39, 1) != at_centres
                         ? "has values that are not at its cells' centres"
                     : number_in(section, 41, 1) != 0 ? "is scanned westward or northward"
                                                      : nullptr;
  if (flaw != nullptr)
    return Grid{.refusal = fmt::format("its HEALPix grid {}, which is not supported; regrid it", flaw)};
  return Grid{.nside = static_cast<std::uint32_t>(nside),
              .is_nested = order == 1,
              .has_winds_along_it = (number_in(section, 30, 1) & along_the_grid) != 0};
}

std::optional<Bytes> with_plain_grid(ByteView message) {
  constexpr std::size_t plain_bytes = 72;  // of template 3.0
  const ByteView section = grid_section_of(message);
  if (section.empty()) return std::nullopt;
  const std::size_t start = section.data() - message.data();
  Bytes plain(message.begin(), section.begin() + shared_bytes);
  plain.resize(start + plain_bytes);
  put_number(plain, start, 4, plain_bytes);
  put_number(plain, start + 10, 4, 0);                         // no list of points, and the template
  put_number(plain, start + 30, 4, number_in(section, 6, 4));  // the columns
  put_number(plain, start + 34, 4, 1);                         // the rows
  append(plain, message.subspan(start + section.size()));
  put_number(plain, 8, 8, plain.size());
  return plain;
}

}  // namespace tidewright::dataset::grib
