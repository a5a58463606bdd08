// Finds the fields of a GRIB file by the lengths of its sections, without reading their data.
// What the sections mean is left to ecCodes.
#pragma once

#include <functional>

#include "platform/objects.hpp"

namespace tidewright::dataset::grib {

// Between messages there may be zeros, and this much else, such as the heading of a bulletin.
constexpr std::uint64_t filler_bytes_max = 64 * KiB;

struct Range {
  std::uint64_t offset = 0, bytes = 0;
};

// A message of GRIB 2 may hold several fields, which share its earlier sections.
struct Field {
  static constexpr std::uint8_t any_member = 254;

  std::vector<Range> ranges;  // that make a message of this field alone
  // The sections before the data, dated 2000-01-01, so that those of different days are the same.
  Bytes header;
  std::uint64_t grid_hash = 0;
  double reference_time = 0;  // in seconds since 1970
  // In the usual kinds of header these are taken out too, and 0 and `any_member` stand in their places.
  double step = 0;  // of the forecast, in seconds
  std::optional<std::uint8_t> member;
};

// Where messages are said to begin, in order. That only saves a search, and is asked only if it would.
using Hints = std::function<std::vector<std::uint64_t>()>;

// Gives the fields to `take` in the order of the file. There may be no hints.
Result<> scan(platform::Objects& objects, const platform::Object& object,
              const std::function<Result<>(Field)>& take, const Hints& hints = {});

// The same for the message that begins at `offset`, if one does. Returns where the next begins, or else the
// file's size.
Result<std::uint64_t> scan_message(platform::Objects& objects, const platform::Object& object,
                                   std::uint64_t offset, const std::function<Result<>(Field)>& take);

Result<Bytes> read_message(platform::Objects& objects, const platform::Object& object,
                           const std::vector<Range>& ranges);

}  // namespace tidewright::dataset::grib
