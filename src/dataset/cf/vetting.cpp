// Tools that pack, unpack or join values keep attributes that were true only of the old ones. A header can
// only raise that doubt, since sound files have the same. The stored values settle it.
#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "base/bytes.hpp"
#include "dataset/cf/packing.hpp"

namespace tidewright::dataset::cf {
namespace {

// Three digits give it, as they do a limit that somebody chose.
bool is_round(double number, double slack) {
  if (number == 0 || std::isinf(number)) return true;
  const double unit = std::pow(10, std::floor(std::log10(std::abs(number))) - 2);
  return std::abs(std::remainder(number, unit)) <= slack * std::abs(number);
}

// Whether a short run of marks is found far from the four codes beside it, which are alike, in a field that
// is smooth. A current in a strait is so too, but goes on in the rows beyond the marks.
template <class Raw>
bool sticks_out(std::int64_t mark, const std::byte* raw, std::size_t count, std::size_t row_length) {
  constexpr std::size_t width_max = 3, rows_max = 16;  // more marks than these stand out by their number
  const auto code = [&](std::size_t i) {
    return static_cast<std::int64_t>(load<Raw>(raw + i * sizeof(Raw)));
  };
  const auto goes_on = [&](std::size_t i, std::size_t width, std::int64_t leap) {
    int open_ends = 0;
    for (const std::size_t step : {-row_length, row_length}) {
      std::optional<std::size_t> at = i;
      for (std::size_t rows = 0; at; ++rows) {
        if (rows == rows_max) return true;
        const std::size_t next = *std::exchange(at, std::nullopt) + step;
        open_ends += next >= count && rows > 0 ? 1 : 0;
        for (std::size_t n = next - 1; n != next + width + 1; ++n) {
          if (n >= count || (n >= i && n < i + width)) continue;
          if (code(n) != mark && 2 * std::abs(code(n) - code(i - 1)) > leap) return true;
          if (code(n) == mark && !at) at = n;
        }
      }
    }
    return open_ends == 2;
  };
  std::int64_t leap = 0, differences = 0;
  for (std::size_t i = 2; i + 2 < count; ++i) {
    differences += std::abs(code(i) - code(i - 1));
    if (code(i) != mark || code(i - 1) == mark) continue;
    std::size_t end = i + 1;
    while (end < i + width_max && end + 2 < count && code(end) == mark) ++end;
    const auto [low, high] = std::minmax({code(i - 2), code(i - 1), code(end), code(end + 1)});
    if (const std::int64_t its = std::max(mark - high, low - mark);
        its > 8 * (high - low + 4) && !goes_on(i, end - i, its))
      leap = std::max(leap, its);
  }
  return leap > 20 * differences / static_cast<std::int64_t>(count);
}

}  // namespace

// If no declared mark can be stored, what was missing has become some other number. NCO stores the low bits
// of the first mark's nearest integer, or 0 if there is none.
void Packing::doubt_marks(const std::vector<double>& declared) {
  const auto applies = [&](double mark) {
    return can_store(in_own_type(mark)) || can_store(std::round((mark - offset_) / scale_));
  };
  if (is_real(type_) || declared.empty() || scale_ == 0 || std::ranges::any_of(declared, applies)) return;
  const std::int64_t nearest = std::abs(declared[0]) < 9e18 ? std::llround(declared[0]) : 0;
  const double mark =
      with_type(type_, [&]<class Raw>(Raw) { return static_cast<double>(static_cast<Raw>(nearest)); });
  // A flow that is as strong either way is often 0, and land that is 0 moves nothing.
  if (size_of(type_) <= 4 && std::abs(mark * scale_ + offset_) > std::abs(scale_))
    lost_mark_ = static_cast<std::int64_t>(mark);
}

void Packing::doubt_range(Type given_as) {
  const std::array bounds{valid_min_, valid_max_};
  const auto is_of_codes = [&](double bound) {
    const double size = std::abs(bound);
    return std::isfinite(size) && (size_of(given_as) == 1 || (size >= 1000 && size <= 65'535));
  };
  // A limit that is only the most that its digits can hold is not measured either.
  const auto is_measured = [&](double bound) {
    const double size = std::abs(bound);
    return !is_round(bound, 1e-6) && !is_round(bound * scale_ + offset_, 1e-6) && !looks_like_a_mark(bound) &&
           (is_real(type_) || std::abs(size - std::exp2(std::round(std::log2(size)))) > 8);
  };
  if (is_real(type_) && !is_real(given_as) && scale_ == 1 && offset_ == 0 &&
      (size_of(given_as) <= 2 || valid_max_ < 0) && std::ranges::any_of(bounds, is_of_codes))
    range_doubt_ = RangeDoubt::packed;
  else if (valid_min_ != -valid_max_ && std::ranges::any_of(bounds, is_measured))
    range_doubt_ = RangeDoubt::extremes;
}

// A true value may be stored as the same number, but not far more often than those next to it.
Result<> Packing::vet_marks(const std::byte* raw, std::size_t count, std::size_t row_length) const {
  if (!lost_mark_) return {};
  const std::int64_t mark = *lost_mark_;
  constexpr std::int32_t reach = 4096, neighbours = 8;  // codes on either side
  std::size_t marks = 0, pairs = 0;
  const auto for_each_code = [&](auto take) {
    with_type(type_, [&]<class Raw>(Raw) {
      for (std::size_t i = 0; i < count; ++i)
        take(static_cast<std::int64_t>(load<Raw>(raw + i * sizeof(Raw))));
    });
  };
  for_each_code([&, was_mark = false](std::int64_t code) mutable {
    pairs += was_mark && code == mark ? 1 : 0;
    was_mark = code == mark;
    marks += was_mark ? 1 : 0;
  });
  const bool is_astray = marks > 0 && with_type(type_, [&]<class Raw>(Raw) {
                           return sticks_out<Raw>(mark, raw, count, row_length);
                         });
  if (marks < 4 && !is_astray) return {};
  std::vector<std::uint32_t> counts(2 * reach + 1);
  for_each_code([&](std::int64_t code) {
    if (std::abs(code - mark) <= reach) ++counts[code - mark + reach];
  });
  std::size_t usual = 0;
  for (const std::int32_t way : {-1, 1})
    for (std::int32_t apart = 1, seen = 0; apart <= reach && seen < neighbours; ++apart) {
      const std::uint32_t its = counts[reach + way * apart];
      usual = std::max<std::size_t>(usual, its);
      seen += its > 0 ? 1 : 0;
    }
  if (!is_astray && marks <= 3 * usual + (pairs >= 2 ? 0 : 12)) return {};
  return bad_input(fmt::format(
      "its _FillValue or missing_value cannot be stored in its packed type, and it is {:.6g} {} that this "
      "may be what was missing, as after `ncpdq`; use the file from before it was packed, or pack that again "
      "after `ncatted -a _FillValue,,m,f,-32767`. If no value is missing, remove that attribute",
      mark * scale_ + offset_, is_astray ? "so far from its neighbours" : "so often"));
}

Result<> Packing::vet_range(const std::byte* raw, std::size_t count) const {
  if (range_doubt_ == RangeDoubt::none) return {};
  Packing unbounded = *this;
  unbounded.valid_min_ = -INFINITY, unbounded.valid_max_ = INFINITY;
  const auto size_of_bound = [](double bound) { return std::isinf(bound) ? 0 : std::abs(bound); };
  const double reach = 10 * std::max(size_of_bound(valid_min_), size_of_bound(valid_max_));
  return with_type(type_, [&]<class Raw>(Raw) -> Result<> {
    for (std::size_t i = 0; i < count; ++i) {
      const auto stored = static_cast<double>(load<Raw>(raw + i * sizeof(Raw)));
      if (!(stored < valid_min_ || stored > valid_max_)) continue;
      const double value = unbounded.unpack(stored);
      const bool is_last_code = !is_real(type_) && (!can_store(stored - 2) || !can_store(stored + 2));
      if (std::isnan(value) || !std::isnan(unpack(stored)) || looks_like_a_mark(stored) || is_last_code)
        continue;
      if (range_doubt_ == RangeDoubt::extremes && std::abs(stored) > reach) continue;
      return bad_input(fmt::format(
          "it has values such as {:.6g} outside its valid range of {:.6g} to {:.6g}, which may be {}; remove "
          "its "
          "valid_range, valid_min and valid_max, as `ncatted -a '^valid_',,d,,` does. Give values that are "
          "truly missing its _FillValue",
          value, limits()[0], limits()[1],
          range_doubt_ == RangeDoubt::packed ? "left from before it was unpacked"
                                             : "only the extremes of a file that it was made from"));
    }
    return {};
  });
}

}  // namespace tidewright::dataset::cf
