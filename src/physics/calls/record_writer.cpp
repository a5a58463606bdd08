#include "physics/calls/record_writer.hpp"

#include <fmt/format.h>

#include <set>

namespace tidewright::physics {
namespace {

constexpr std::size_t columns_max = 1024;
constexpr std::string_view same_columns =
    "every record must have the same columns, of the same types, in order";

constexpr bool same(job::Column::Type a, detail::ColumnType b) {
  return static_cast<detail::ColumnType>(a) == b;
}
static_assert(same(job::Column::Type::f64, detail::ColumnType::f64) &&
              same(job::Column::Type::f32, detail::ColumnType::f32) &&
              same(job::Column::Type::i64, detail::ColumnType::i64) &&
              same(job::Column::Type::i32, detail::ColumnType::i32));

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
      shown_((columns_.empty() ? columns_max : columns_.size()) + 1),
      record_bytes_(job.record_bytes()) {
  show_columns();
  first = shown_.data();
  end = columns_.empty() ? nullptr : first + columns_.size();
  on_sphere = field_.radius > 0;
}

void RecordWriter::show_columns() {
  for (std::size_t i = 0; i < columns_.size(); ++i)
    shown_[i] = {columns_[i].name, static_cast<detail::ColumnType>(columns_[i].type)};
}

void RecordWriter::begin(std::size_t count) {
  if (!end) {
    columns_.clear();
    std::ranges::fill(shown_, detail::Column());
    record_bytes_ = 0;
  }
  count_ = count;
  const std::size_t bytes = count * (end ? record_bytes_ : columns_max * sizeof(double));
  if (room_.size() < bytes) room_.resize(bytes);
  room = reinterpret_cast<unsigned char*>(room_.data());
}

void RecordWriter::expect_end(const detail::Column* next) {
  if (columns_.empty()) complaint_.misuse("recorded nothing; call out.position(p), or out(\"name\", value)");
  if (end) complaint_.misuse(fmt::format("left out the column '{}'; {}", next->name, same_columns));
  end = next;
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
  columns_.push_back(std::move(column));
  show_columns();
}

void RecordWriter::expect(const detail::Column* next, std::string_view name, detail::ColumnType type,
                          std::string_view units) {
  if (next->type == type && next->name == name) return;
  if (!end) return define({std::string(name), static_cast<job::Column::Type>(type), std::string(units)});
  complaint_.misuse(fmt::format("recorded '{:.200}' as column {}, unlike the first record; {}", name,
                                next - first + 1, same_columns));
}

void RecordWriter::expect_position(const detail::Column* next, detail::ColumnType type) {
  static constexpr std::string_view names[2][3] = {{"x", "y", "z"}, {"lon", "lat", "z"}};
  static constexpr std::string_view degrees[2] = {"degrees_east", "degrees_north"};
  for (int a = 0; a < 3; ++a)
    expect(next + a, names[on_sphere][a], type, on_sphere && a < 2 ? degrees[a] : field_.axes[a].units);
  shown_[next - first].position = type;
}

}  // namespace tidewright::physics
