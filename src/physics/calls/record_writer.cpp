#include "physics/calls/record_writer.hpp"

#include <fmt/format.h>

#include <limits>
#include <set>

#include "physics/calls/same_name.hpp"

namespace tidewright::physics {
namespace {

constexpr std::size_t columns_max = 1024;
constexpr std::string_view same_columns =
    "every record must have the same columns, of the same types, in order";

// The sign and payload of a NaN depend on the order of operands, which is the compiler's choice.
template <class Real>
Real canonical(Real value) {
  return std::isnan(value) ? std::numeric_limits<Real>::quiet_NaN() : value;
}

bool is_good_name(std::string_view name) {
  const auto is_good = [](unsigned char c) { return c >= ' ' && c != ',' && c != '"' && c != '/'; };
  return !name.empty() && name.size() < 200 && std::ranges::all_of(name, is_good);
}

}  // namespace

bool are_sound(std::span<const job::Column> columns) {
  std::set<std::string_view> names = {"time", "trajectory"};
  return !columns.empty() && columns.size() <= columns_max &&
         std::ranges::all_of(columns, [&](const job::Column& column) {
           return column.type <= job::Column::Type::i32 && is_good_name(column.name) &&
                  names.insert(column.name).second;
         });
}

RecordWriter::RecordWriter(const job::Job& job, Complaint& complaint)
    : field_(job.field),
      complaint_(complaint),
      columns_(job.physics.columns),
      defining_(columns_.empty()),
      record_bytes_(job.record_bytes()) {}

void RecordWriter::begin() {
  next_column_ = 0;
  if (defining_) {
    columns_.clear();
    record_bytes_ = 0;
  }
  if (room_.size() < next_byte_ + record_bytes_) room_.resize(next_byte_ + record_bytes_);
}

void RecordWriter::end() {
  if (columns_.empty()) complaint_.misuse("recorded nothing; call out.position(p), or out(\"name\", value)");
  if (next_column_ < columns_.size()) {
    complaint_.misuse(fmt::format("left out the column '{}'; {}", columns_[next_column_].name, same_columns));
  }
  defining_ = false;
}

void RecordWriter::define(job::Column column) {
  if (!is_good_name(column.name)) {
    complaint_.misuse(
        fmt::format("recorded '{:.200}'; a name needs letters, and no comma, quote or slash", column.name));
  }
  if (column.name == "time" || column.name == "trajectory" ||
      std::ranges::count(columns_, column.name, &job::Column::name) > 0) {
    complaint_.misuse(fmt::format("recorded '{}', which is a column already; use another name", column.name));
  }
  if (columns_.size() == columns_max)
    complaint_.misuse(fmt::format("recorded over {} columns; use fewer", columns_max));
  record_bytes_ += column.bytes();
  room_.resize(record_bytes_);
  columns_.push_back(std::move(column));
}

void RecordWriter::write(auto value) {
  std::memcpy(&room_[next_byte_], &value, sizeof value);
  next_byte_ += sizeof value;
  ++next_column_;
}

[[gnu::noinline]] void RecordWriter::define_or_complain(std::string_view name, Type type,
                                                        std::string_view units) {
  if (defining_) return define({std::string(name), type, std::string(units)});
  complaint_.misuse(fmt::format("recorded '{:.200}' as column {}, unlike the first record; {}", name,
                                next_column_ + 1, same_columns));
}

inline void RecordWriter::put_value(std::string_view name, Type type, auto value, std::string_view units) {
  const job::Column* next = next_column_ < columns_.size() ? &columns_[next_column_] : nullptr;
  if (!next || next->type != type || !same_name(next->name, name)) define_or_complain(name, type, units);
  write(value);
}

void RecordWriter::put(std::string_view name, double value, std::string_view units) {
  put_value(name, Type::f64, canonical(value), units);
}
void RecordWriter::put(std::string_view name, float value, std::string_view units) {
  put_value(name, Type::f32, canonical(value), units);
}
void RecordWriter::put(std::string_view name, std::int64_t value, std::string_view units) {
  put_value(name, Type::i64, value, units);
}
void RecordWriter::put(std::string_view name, std::int32_t value, std::string_view units) {
  put_value(name, Type::i32, value, units);
}

template <class Real>
void RecordWriter::put_position_as(Type type, const Vec& position) {
  const bool on_sphere = field_.radius > 0;
  const auto rounded = [&](int a) { return canonical(static_cast<Real>(position[a])); };
  const bool wraps = type == Type::f32 && on_sphere && rounded(0) == 180;
  const Real values[3] = {wraps ? -180 : rounded(0), rounded(1), rounded(2)};
  // Names are compared only the first time that the position comes at this place.
  const std::pair place(next_column_, type);
  if (known_position_ == place) {
    std::byte* const to = &room_[next_byte_];
    next_byte_ += sizeof values;
    next_column_ += 3;
#pragma GCC unroll 3
    for (int a = 0; a < 3; ++a) std::memcpy(to + a * sizeof(Real), &values[a], sizeof(Real));
    return;
  }
  static constexpr std::string_view names[2][3] = {{"x", "y", "z"}, {"lon", "lat", "z"}};
  static constexpr std::string_view degrees[2] = {"degrees_east", "degrees_north"};
  for (int a = 0; a < 3; ++a)
    put_value(names[on_sphere][a], type, values[a], on_sphere && a < 2 ? degrees[a] : field_.axes[a].units);
  if (!defining_) known_position_ = place;
}

void RecordWriter::put_position(const Vec& position, bool as_floats) {
  as_floats ? put_position_as<float>(Type::f32, position) : put_position_as<double>(Type::f64, position);
}

}  // namespace tidewright::physics
