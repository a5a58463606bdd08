#include "dataset/mesh/tables.hpp"

#include "dataset/mesh/projection.hpp"
#include "dataset/mesh/seams.hpp"
#include "field/grids/locator.hpp"

namespace tidewright::dataset {

Result<GridTables> read_grid_tables(platform::Objects& objects, const field::Description& field) {
  const field::MeshSource& source = field.mesh->source;
  const auto changed = [&] {
    return failure("the mesh (" + field.mesh->origin +
                   ") has changed since the job was submitted; submit it again");
  };
  const auto read = [&](std::span<const field::MeshArray> arrays) {
    return read_sheet(objects, arrays, field.variables[0].name).map_error([](Error error) {
      if (error.kind == Error::Kind::bad_input) error.kind = Error::Kind::failure;
      return error;
    });
  };
  Result<Sheet> sheet = source.arrays.empty()
                            ? sheet_of_axes({.points = source.axes[0]}, {.points = source.axes[1]})
                            : read(source.arrays);
  TW_TRY(sheet);
  if (sheet->columns < 2 || sheet->rows < 2) return changed();
  sheet->source = source;
  sheet->units = field.radius > 0 ? "" : field.axes[0].units;
  if (source.pole.size() == 3) unrotate(*sheet, source.pole);
  if (!source.map.empty()) unproject(*sheet);
  if (source.are_centres) *sheet = corners_between(std::move(*sheet));
  if (source.mask) {
    const Result<Sheet> mask = read({&*source.mask, 1});
    TW_TRY(mask);
    close_faces(*sheet, *mask);
  }
  forget_placeholders(*sheet);
  if (source.swaps_axes) swap_axes(*sheet);
  if (source.reverses_rows) reverse_rows(*sheet);
  const std::size_t columns = field.mesh_points(0),
                    rows = field.mesh_points(1) - (source.has_added_row() ? 1 : 0);
  if (source.first_column < 0 || source.first_column + columns > sheet->columns || source.first_row < 0 ||
      source.first_row + rows > sheet->rows)
    return changed();
  keep_rows(*sheet, {static_cast<std::size_t>(source.first_row), rows});
  sheet->keep(source.first_column, columns, rows);
  join_edges(*sheet, field.axes[0].period > 0);
  if (hash_of(*sheet, field) != field.mesh->hash) return changed();
  return std::make_shared<field::Locator>(field, sheet->points);
}

std::optional<GridTables> KnownGrids::lend_to(const field::Description& field) {
  if (!field.mesh) return GridTables();
  GridTables& used = *field.mesh->locator;
  if (used.use_count() > 0) return used;  // it was described in this process
  std::erase_if(by_hash_, [](const auto& known) { return known.second.expired(); });
  const auto known = by_hash_.find(field.mesh->hash);
  GridTables tables = known != by_hash_.end() ? known->second.lock() : nullptr;
  if (!tables) return std::nullopt;
  if (used != tables) used = GridTables(GridTables(), tables.get());
  return tables;
}

void KnownGrids::add(const field::Description& field, const GridTables& tables) {
  if (GridTables::weak_type& known = by_hash_[field.mesh->hash]; known.expired()) known = tables;
}

}  // namespace tidewright::dataset
