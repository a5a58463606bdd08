#include "physics/record_writer.hpp"

#include <fmt/format.h>

#include <limits>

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

RecordWriter::RecordWriter(const job::Job& job, Complaint& complaint)
    : field_(job.field),
      complaint_(complaint),
      columns_(job.physics.columns),
      defining_(columns_.empty()),
      record_(job.record_bytes()) {}

void RecordWriter::begin() {
  next_column_ = next_byte_ = 0;
  if (!defining_) return;
  columns_.clear();
  record_.clear();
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
  record_.resize(record_.size() + column.bytes());
  columns_.push_back(std::move(column));
}

void RecordWriter::write(auto value) {
  std::memcpy(&record_[next_byte_], &value, sizeof value);
  next_byte_ += sizeof value;
  ++next_column_;
}

void RecordWriter::put_value(std::string_view name, Type type, auto value, std::string_view units) {
  if (defining_) define({std::string(name), type, std::string(units)});
  if (next_column_ == columns_.size() || columns_[next_column_].name != name ||
      columns_[next_column_].type != type) {
    complaint_.misuse(fmt::format("recorded '{:.200}' as column {}, unlike the first record; {}", name,
                                  next_column_ + 1, same_columns));
  }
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

void RecordWriter::put_position(const Vec& position, bool as_floats) {
  static constexpr std::string_view names[2][3] = {{"x", "y", "z"}, {"lon", "lat", "z"}};
  static constexpr std::string_view degrees[2] = {"degrees_east", "degrees_north"};
  const bool on_sphere = field_.radius > 0;
  // Names are compared only the first time that the position comes at this place.
  const bool known = !defining_ && known_position_ == std::pair(next_column_, as_floats);
  const std::size_t first_column = next_column_;
  for (int a = 0; a < 3; ++a) {
    const auto put_one = [&](Type type, auto value) {
      known ? write(value)
            : put_value(names[on_sphere][a], type, value,
                        on_sphere && a < 2 ? degrees[a] : field_.axes[a].units);
    };
    if (as_floats) {
      const auto rounded = static_cast<float>(position[a]);
      put_one(Type::f32, canonical(on_sphere && a == 0 && rounded == 180 ? -rounded : rounded));
    } else {
      put_one(Type::f64, canonical(position[a]));
    }
  }
  if (!defining_) known_position_ = {first_column, as_floats};
}

}  // namespace tidewright::physics
