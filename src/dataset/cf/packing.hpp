// From the numbers in a file to values, by CF's attributes: scale, offset, fill values and valid range.
#pragma once

#include <array>

#include "base/result.hpp"
#include "dataset/array.hpp"

namespace tidewright::dataset::cf {

class Packing {
 public:
  // Unpacked values are multiplied by `factor`. The error says what is wrong, and the remedy.
  static Result<Packing> of(const Array& array, double factor = 1);

  // Whatever is missing or infinite becomes one and the same NaN. Values of 4 bytes may be unpacked in place.
  void unpack(const std::byte* raw, std::size_t count, float* to) const;
  // These refuse stored values which show that the attributes are no longer true of them. In vetting.cpp.
  Result<> vet_marks(const std::byte* raw, std::size_t count, std::size_t row_length) const;
  Result<> vet_range(const std::byte* raw, std::size_t count) const;
  // For a coordinate, which needs doubles. `stored` is as the array's own type has it.
  double unpack(double stored) const;
  // Whether the stored type can about hold the valid range.
  bool range_suits_type() const;
  // The stored numbers that stand for what is missing.
  std::vector<double> marks() const;
  // Whether a true 0 would be stored as one of those.
  bool is_zero_missing() const;
  // The least and the most that an unpacked value may be.
  std::array<double, 2> limits() const;

 private:
  Result<> read_sign(const Array& array);
  Result<> read_scale(const Array& array);
  Result<> read_missing(const Array& array);
  Result<> read_range(const Array& array);
  double in_own_type(double stored) const;
  bool can_store(double value) const;
  void doubt_marks(const std::vector<double>& declared);
  void doubt_range(Type given_as);

  Type type_ = Type::other;
  bool sign_differs_ = false;  // from the array's own type, by _Unsigned
  double scale_ = 1, offset_ = 0;
  std::vector<double> missing_;  // these three are in packed units
  double valid_min_ = 0, valid_max_ = 0;
  bool missing_is_float_ = false;          // in an array of doubles, so it matches whatever rounds to it
  std::optional<std::int64_t> lost_mark_;  // what a fill value that cannot be stored may have become
  // The valid range may be that of packed values, or only the extremes of some other values.
  enum class RangeDoubt { none, packed, extremes } range_doubt_ = RangeDoubt::none;
};

}  // namespace tidewright::dataset::cf
