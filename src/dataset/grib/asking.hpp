// Puts questions about GRIB to helper processes. A helper takes half a second to load ecCodes's tables, and a
// job's files repeat the same headers. So answers are kept, and the same question is not asked twice at once.
#pragma once

#include "dataset/grib/eccodes_tasks.hpp"
#include "dataset/grib/scan.hpp"

namespace tidewright::dataset::grib {

using TakeLabelled = std::function<Result<>(Field, const Label&)>;

// Gives `take` each field of the file, with what ecCodes says of it.
Result<> label_all(platform::Objects& objects, const platform::Object& file, const TakeLabelled& take,
                   const Hints& hints = {});
// The same for one message, as scan_message().
Result<std::uint64_t> label_message(platform::Objects& objects, const platform::Object& file,
                                    std::uint64_t offset, const TakeLabelled& take);
// Whether one of those names it, with or without a kind of level.
bool is_among(std::span<const std::string> variables, const std::string& short_name);
// Whether it may belong to one of them, as "100u" does to "u".
bool is_of(const Label& label, std::span<const std::string> variables);
Result<Grid> grid_of(const Field& field, const std::string& path);
// From the north, of a grid with `half` of them in each hemisphere.
Result<std::vector<double>> gaussian_latitudes(std::uint64_t half, const std::string& path);
// As decode_field() gives them.
Result<Bytes> values_by_eccodes(ByteView message, const std::string& path);

}  // namespace tidewright::dataset::grib
