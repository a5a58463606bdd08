#include "dataset/mesh/describe.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "dataset/audit/points.hpp"
#include "dataset/cf/grid.hpp"
#include "dataset/cf/units.hpp"
#include "dataset/mesh/agreement.hpp"
#include "dataset/mesh/cut_fold.hpp"
#include "dataset/mesh/figure.hpp"
#include "dataset/mesh/points.hpp"
#include "dataset/mesh/seams.hpp"
#include "field/grids/locator.hpp"

namespace tidewright::dataset {
namespace {

using cf::Coordinate, cf::Survey;
using Winds = field::Mesh::Winds;

std::int32_t length(const Survey& survey, int axis) {
  return static_cast<std::int32_t>(survey.axes[axis].points.size());
}
bool is_geographic(const Survey& wind) {
  return cf::is_any_of(wind.direction.toward, {"east", "west", "north", "south"});
}

class MeshFinder {
 public:
  MeshFinder(platform::Objects& objects, const Request& request, Surveys surveys,
             const Directions& directions, field::Description& field)
      : objects_(objects),
        request_(request),
        surveys_(surveys),
        directions_(directions),
        u_(*surveys[0]),
        v_(*surveys[1]),
        field_(field),
        files_(objects, request, u_) {}

  Result<> run() {
    TW_TRY(files_.open());
    const Result<Staggering> staggering = find_staggering();
    TW_TRY(staggering);
    staggering_ = *staggering;
    if (staggering_ != Staggering::none && field_.vertical.has_uneven_walls())
      return u_.refuse(
          "hybrid levels, heights for each point and a surface pressure are not supported on a staggered "
          "grid "
          "other than WRF's; interpolate the wind to the cells' centres");
    Result<Sheet> sheet =
        staggering_ == Staggering::none ? points_.read_points() : points_.read_corners(staggering_);
    TW_TRY(sheet);
    const Result<Winds> winds = find_winds();
    TW_TRY(winds);
    TW_TRY(check_directions(*winds));
    field::add(field_.decisions,
               {"horizontal wind", *winds == Winds::east_and_north ? "east and north" : "along the grid",
                request_.along_grid              ? "[field] wind_along"
                : *winds == Winds::through_faces ? "its place on a C-grid"
                                                 : u_.direction.evidence});
    if (sheet->columns < 2 || sheet->rows < 2)
      return u_.refuse("its grid has too few points, or too many for a mesh; supply another region");
    TW_TRY(staggering_ == Staggering::none ? place_on_points(*sheet) : place_on_faces(*sheet));
    if (staggering_ == Staggering::roms && files_.has(roms_mask)) TW_TRY(apply_mask(*sheet));
    TW_TRY(check_other_files(objects_, request_, u_, files_, field_.files));
    forget_placeholders(*sheet);
    const std::vector<PointDoubt> doubts =
        audit_points({request_, u_, files_, *sheet, *winds != Winds::east_and_north, runs_backward(0)});
    TW_TRY(make_grid(*sheet, *winds));
    TW_TRY(check_cells(*sheet));
    return refuse_any(doubts, field_);
  }

 private:
  Result<Staggering> find_staggering() const {
    if (request_.format == field::Format::grib && u_.curved && !u_.curved->mapping.empty()) {
      if (!shifts_of_axes(u_, v_) && request_.staggering.value_or(Staggering::none) == Staggering::none)
        return Staggering::none;
      return u_.refuse(
          "GRIB's winds on a staggered map or rotated grid are not supported; interpolate them to the same "
          "points, and leave out [field] staggering");
    }
    if (request_.staggering) return *request_.staggering;
    const auto padding = points_.sgrid_shifts();
    if (u_.dimension_names[0] == "xi_u" && v_.dimension_names[1] == "eta_v" &&
        padding.value_or(std::array{1, 1}) == std::array{1, 1})
      return Staggering::roms;
    if (padding && !points_.is_on_axes()) return Staggering::sgrid;
    if (points_.is_on_axes() || (files_.has("XG") && u_.dimension_names != v_.dimension_names))
      return Staggering::mitgcm;
    const bool are_located = v_.curved && !u_.curved->samples.empty();
    const bool are_together =
        u_.dimension_names == v_.dimension_names && v_.curved && u_.curved->has_the_points_of(*v_.curved);
    const bool says_nemo = (u_.axes[2].name == "depthu" && v_.axes[2].name == "depthv") ||
                           (u_.curved->longitudes.starts_with("nav_lon") && !are_together) ||
                           (files_.has("glamf") && are_located && !are_together);
    if (says_nemo) return Staggering::nemo;
    // Some NEMO files label every variable with the centres' positions.
    const bool may_be_nemo = files_.has("glamf") || u_.curved->longitudes.starts_with("nav_lon");
    const bool is_plain =
        (are_located || !u_.curved->mapping.empty() || points_.has_mapping() || u_.curved->sgrid) &&
        (!may_be_nemo || is_geographic(u_));
    if (are_together && is_plain) return Staggering::none;
    return u_.refuse(fmt::format(
        R"(it is on a curvilinear grid, and the files do not say whether it and "{}" are at the same points; set )"
        R"([field] staggering = "none" if they are, or for a C-grid [field] staggering = "nemo", "roms" or "mitgcm")",
        v_.name));
  }

  Result<Winds> find_winds() const {
    const bool say_east = is_geographic(u_) && is_geographic(v_),
               say_grid = u_.direction.toward == "x" && v_.direction.toward == "y";
    if (staggering_ != Staggering::none) {
      if ((points_.is_on_axes() && !u_.curved) ||
          request_.along_grid.value_or(!is_geographic(u_) && !is_geographic(v_)))
        return Winds::through_faces;
      return u_.refuse(
          R"(it is eastward, but on the faces of a curvilinear C-grid, which is not supported; supply the )"
          R"(model's own currents, or if these are they, set [field] wind_along = "grid")");
    }
    if (request_.along_grid || say_east || say_grid)
      return request_.along_grid.value_or(say_grid) ? Winds::along_the_grid : Winds::east_and_north;
    return u_.refuse(fmt::format(
        R"(it is on a curvilinear grid or a map, and has no standard_name that says which way it points; set [field] )"
        R"(wind_along = "grid" if it follows the grid's rows and columns, or else [field] wind_along = "east and north"{})",
        u_.curved->is_map ? R"(, or [field] projection = "ignore" to take the map as flat)" : ""));
  }

  // The first file said which way the winds point.
  Result<> check_directions(Winds winds) const {
    if (!u_.curved || request_.along_grid) return {};
    for (int a = 0; a < 2; ++a)
      for (const auto& [toward, first] : directions_[a])
        if (winds == Winds::east_and_north ? cf::is_any_of(toward, {"x", "y"}) : is_geographic(first))
          return first.refuse(fmt::format(
              "it points east or north in only one of this file and {}; turn them all one way, or if they "
              "are mislabelled, set [field] wind_along = \"grid\" or [field] wind_along = \"east and north\"",
              surveys_[a]->path));
    return {};
  }

  tl::unexpected<Error> refuse_shape(const Survey& survey, const Sheet& sheet) const {
    return survey.refuse(fmt::format(
        "its {} by {} points do not fit the {} by {} of {}; correct [field] mesh, coordinates or staggering",
        length(survey, 0), length(survey, 1), sheet.columns, sheet.rows, sheet.origin));
  }

  Result<> place_on_points(const Sheet& sheet) {
    if (std::cmp_not_equal(length(u_, 0), sheet.columns) || std::cmp_not_equal(length(u_, 1), sheet.rows))
      return refuse_shape(u_, sheet);
    for (std::size_t n = 0; n < surveys_.size(); ++n) {
      TW_TRY(cf::check_same_grid(u_, *surveys_[n], n >= field_.wind_components));
      field_.variables[n].offsets = {.lengths = {length(u_, 0), length(u_, 1), length(u_, 2)}};
    }
    if (!request_.mesh.empty() && request_.projection.empty())
      return check_labels(objects_, request_, u_, sheet, {});
    return {};
  }

  Result<> place_on_faces(const Sheet& corners) {
    std::array<std::int32_t, 2> shifts{};
    if (staggering_ != Staggering::mitgcm) shifts = {1, 1};
    if (staggering_ == Staggering::sgrid) shifts = *points_.sgrid_shifts();
    if (points_.is_on_axes() && staggering_ != Staggering::roms) {
      const auto found = shifts_of_axes(u_, v_);
      if (!found || cf::conversion(u_.axes[0].units, v_.axes[1].units).value_or(corners.units.empty()) != 1)
        return u_.refuse(
            fmt::format("its axes and those of \"{}\" are not a C-grid's, ascending and in one unit; sort "
                        "the files along them, or leave out [field] staggering",
                        v_.name));
      shifts = *found;
    }
    if (!points_.is_on_axes()) TW_TRY(check_same_cut());
    const Result<std::int32_t> layer_shift = find_layers();
    TW_TRY(layer_shift);
    for (std::size_t n = 0; n < surveys_.size(); ++n) {
      const Survey& survey = *surveys_[n];
      const bool is_w = n == 2 && field_.wind_components == 3;
      field::Offsets offsets{
          .shifts = {n == 0 ? 0 : shifts[0], n == 1 ? 0 : shifts[1], is_w ? 0 : *layer_shift},
          .lengths = {length(survey, 0), length(survey, 1), length(survey, 2)}};
      for (int a = 0; a < 2; ++a) {
        // There may be a centre beyond the last corner, and in ROMS's subsets a face too.
        const bool has_faces = std::cmp_equal(n, a);
        const auto cells = static_cast<std::int32_t>(a == 0 ? corners.columns : corners.rows) - 1;
        const std::int32_t spare = offsets.lengths[a] - (has_faces ? cells + 1 : offsets.shifts[a] + cells);
        const bool may_have_spare = staggering_ == Staggering::roms || staggering_ == Staggering::sgrid ||
                                    (!has_faces && (points_.is_on_axes() || shifts[a] == 0));
        if (spare < 0 || spare > (may_have_spare ? 1 : 0)) return refuse_shape(survey, corners);
      }
      if (n > 1) TW_TRY(check_centred(survey));
      const bool is_at_any_level = n >= field_.wind_components && length(survey, 2) == 1;
      if (!is_w && !is_at_any_level && !cf::same_points(u_.axes[2], survey.axes[2]))
        return survey.refuse(
            fmt::format("it is not on the levels of \"{}\"; supply it in the same layers", u_.name));
      field_.variables[n].offsets = offsets;
    }
    for (const std::optional<Survey>& survey : surveys_)
      TW_TRY(check_labels(objects_, request_, *survey, corners, shifts));
    return {};
  }

  // Tools keep the numbers of columns and rows as they cut. Faces and centres may be counted a little apart.
  Result<> check_same_cut() const {
    for (int a = 0; a < 2; ++a) {
      const Coordinate &ours = u_.axes[a], &theirs = v_.axes[a];
      const auto may_be_absent = [](const Coordinate& axis) {
        return axis.units.empty() && axis.points[0] == 0;
      };
      // xmitgcm gives a face the number of the cell that it begins.
      const bool are_counted_alike =
          (a == 0 ? ours.name == "i_g" && theirs.name == "i" : ours.name == "j" && theirs.name == "j_g") &&
          staggering_ == Staggering::mitgcm;
      if (ours.points.size() < 2 || ours.units != theirs.units ||
          (!are_counted_alike && (may_be_absent(ours) || may_be_absent(theirs))))
        continue;
      double apart = theirs.points[0] - ours.points[0];
      if (cf::has_any_of(ours.units, {"deg"})) apart = std::remainder(apart, 360);
      if (std::abs(apart / (ours.points[1] - ours.points[0])) >
          (ours.name == theirs.name || are_counted_alike ? 0.9 : 1.6))
        return v_.refuse(fmt::format(
            R"(its "{}" begins at {}, but "{}" of "{}" at {}; cut all files to the same columns and rows)",
            theirs.name, theirs.points[0], ours.name, u_.name, ours.points[0]));
    }
    return {};
  }

  Result<> check_centred(const Survey& other) const {
    const auto shares_points_with = [&](const Survey& wind) {
      return other.curved && wind.curved && !wind.curved->samples.empty() &&
             other.curved->has_the_points_of(*wind.curved);
    };
    const auto* sgrid = other.curved && other.curved->sgrid ? &*other.curved->sgrid : nullptr;
    if ((!sgrid || (sgrid->padding[0] && sgrid->padding[1])) && cf::same_points(v_.axes[0], other.axes[0]) &&
        cf::same_points(u_.axes[1], other.axes[1]) && shares_points_with(u_) == shares_points_with(v_))
      return {};
    return other.refuse("it is not at the centres of the C-grid's cells; interpolate it to them");
  }

  // With a vertical velocity, z is cut at its levels, and the other variables are in the layers between.
  Result<std::int32_t> find_layers() {
    if (field_.wind_components == 2) return 0;
    const Survey& w = *surveys_[2];
    Coordinate faces = w.axes[2], centres = u_.axes[2];
    const bool descend = faces.points.front() > faces.points.back();
    for (Coordinate* levels : {&faces, &centres})
      if (descend) std::ranges::reverse(levels->points);
    const std::optional<std::int32_t> shift = shift_between(faces.points, centres.points);
    if (!shift || cf::conversion(faces.units, centres.units) != 1)
      return w.refuse(
          fmt::format("its levels are not the tops and bottoms of the layers of \"{}\"; supply the model's "
                      "own, or leave it out of [field] wind",
                      u_.name));
    return *shift;
  }

  // Packed ROMS files have no fill value on land, and what is there unpacks to a current.
  Result<> apply_mask(Sheet& corners) const {
    const Result<Sheet> mask = files_.read_mask(roms_mask);
    TW_TRY(mask);
    if (std::cmp_not_equal(mask->columns, length(v_, 0)) || std::cmp_not_equal(mask->rows, length(u_, 1)))
      return refuse_shape(u_, *mask);
    close_faces(corners, *mask);
    return {};
  }

  // Says whether it is periodic. Axes may come in any order, so an A-grid is turned as far as its winds
  // allow.
  Result<bool> close_seam_and_fold(Sheet& sheet, Winds winds) const {
    if (!trim_seam(sheet)) {
      const std::optional<Rows> round = find_seam_along_y(sheet);
      if (!round) return close_cut_fold(sheet, winds).map([] { return false; });
      if (winds != Winds::east_and_north) return close_along_y(sheet, *round).map([] { return false; });
      swap_axes(sheet);
      if (!trim_seam(sheet)) return false;
    }
    Fold fold = trim_fold(sheet);
    const Fold first = fold == Fold::none ? fold_at_first_row(sheet) : Fold::none;
    if (first != Fold::none && staggering_ == Staggering::none) {
      reverse_rows(sheet);
      fold = trim_fold(sheet);
    } else if (first == Fold::open) {
      fold = first;
    }
    if (fold == Fold::open && staggering_ == Staggering::none) sheet.source.fold = find_fold(sheet);
    if (fold == Fold::open && !sheet.source.fold)
      return u_.refuse(
          "its grid is tripolar, but does not close along the fold; add the row across the fold, or "
          "correct [field] coordinates or staggering");
    return true;
  }

  Result<> close_cut_fold(Sheet& sheet, Winds winds) const {
    const std::optional<CutFold> fold = find_cut_fold(sheet);
    if (!fold) return {};
    const bool is_a_grid = staggering_ == Staggering::none,
               can_be_last = (!fold->swaps_axes || winds == Winds::east_and_north) &&
                             (!fold->reverses_rows || is_a_grid);
    if (fold->is_open && (!can_be_last || !is_a_grid || fold->is_in_pieces))
      return u_.refuse(
          "its grid is cut from a tripolar one, and does not close along the fold; keep the model's last "
          "row, "
          "and its columns in their own order, or correct [field] coordinates or staggering");
    if (!can_be_last) return {};
    if (fold->swaps_axes) swap_axes(sheet);
    if (fold->reverses_rows) reverse_rows(sheet);
    sheet.keep(0, sheet.columns, fold->rows);
    if (fold->is_open)
      sheet.source.fold = fold->halves.column_sum;
    else
      sheet.source.closed_fold = fold->halves;
    return {};
  }

  // With winds along the grid, x and y stay as the files have them.
  Result<> close_along_y(Sheet& sheet, Rows round) const {
    if (u_.curved && !u_.curved->says_which_is_x && is_an_ocean_along_y(sheet, round.count < sheet.rows))
      return u_.refuse(fmt::format(
          R"(its grid goes round the globe along "{}", so it is in doubt which dimension is x; put them in )"
          R"(the model's own order, or give their coordinates the `axis` "X" and "Y")",
          u_.dimension_names[1]));
    sheet.source.repeats_first_row = std::ranges::all_of(surveys_, [&](const std::optional<Survey>& survey) {
      return std::cmp_greater_equal(length(*survey, 1), round.first + round.count);
    });
    if (sheet.source.repeats_first_row) keep_rows(sheet, round);
    return {};
  }

  Result<> make_grid(Sheet& sheet, Winds winds) {
    const bool on_sphere = sheet.units.empty();
    const Result<bool> closed = close_seam_and_fold(sheet, winds);
    TW_TRY(closed);
    join_edges(sheet, *closed);
    const bool is_periodic = *closed;
    if (const field::MeshSource& done = sheet.source;
        u_.on_faces_across && (is_periodic || done.has_added_row() || done.closed_fold || done.swaps_axes ||
                               winds != Winds::along_the_grid))
      return u_.refuse(
          "WRF's staggered winds are not supported on a grid that goes round the globe, nor as east and "
          "north; "
          "interpolate them to the cells' centres");
    for (field::Layout& layout : field_.files.layouts) {
      if (!sheet.source.swaps_axes) break;
      std::swap(layout.dimension[0], layout.dimension[1]);
      std::swap(layout.slab[0], layout.slab[1]);
      if (layout.seams) std::swap((*layout.seams)[0], (*layout.seams)[1]);
      std::swap(layout.piece_slabs[0], layout.piece_slabs[1]);
    }
    Survey indexed = staggering_ != Staggering::none && field_.wind_components == 3 ? *surveys_[2] : u_;
    for (int a = 0; a < 2; ++a) {
      const std::size_t points = (a == 0 ? sheet.columns : sheet.rows) + (field_.has_faces_across(a) ? 1 : 0);
      indexed.axes[a] = {"index", "1", std::vector<double>(points)};
      std::iota(indexed.axes[a].points.begin(), indexed.axes[a].points.end(), 0);
    }
    TW_TRY(cf::describe_grid(indexed, 0, field_));
    field_.radius = on_sphere ? request_.radius : 0;
    field_.axes[0].units = on_sphere ? "degrees_east" : sheet.units;
    field_.axes[1].units = on_sphere ? "degrees_north" : sheet.units;
    field_.axes[0].period = is_periodic ? static_cast<double>(sheet.columns) : 0;
    field_.axes[1].reversed = sheet.source.reverses_rows;
    for (std::size_t n = 0; n < surveys_.size(); ++n) {
      field::Offsets& offsets = *field_.variables[n].offsets;
      if (sheet.source.swaps_axes) std::swap(offsets.lengths[0], offsets.lengths[1]);
      offsets.first_column = sheet.source.first_column;
      if (is_periodic && std::cmp_less(offsets.lengths[0] - sheet.source.first_column, sheet.columns))
        return refuse_shape(*surveys_[n], sheet);
    }
    constexpr std::array layouts = {"", "NEMO's layout, corners ", "ROMS's layout, corners ",
                                    "MITgcm's layout, corners ", "SGRID's layout, corners "};
    field_.mesh = {winds, layouts[static_cast<int>(staggering_)] + sheet.origin, sheet.source,
                   hash_of(sheet, field_)};
    if (const std::optional<cf::Curved>& curved = surveys_[0]->curved; winds == Winds::along_the_grid) {
      const auto oblateness =
          oblateness_of(sheet, curved && !request_.ignore_projection ? &*curved : nullptr);
      if (!oblateness)
        return u_.refuse(
            fmt::format("it lies along a map, whose figure of the Earth is not known, since its projection "
                        "{}; give a PROJ string in [field] projection",
                        oblateness.error().message));
      field_.mesh->oblateness = *oblateness;
    }
    *field_.mesh->locator = std::make_shared<field::Locator>(field_, sheet.points);
    return {};
  }

  // A wind along a map's axis runs the way that axis rises, however the file is sorted.
  bool runs_backward(int a) const {
    const Coordinate& axis = u_.axes[a];
    if (staggering_ != Staggering::none) return false;
    if (!cf::has_any_of(axis.units, {"deg"})) return !(axis.points.front() < axis.points.back());
    double rise = 0;  // longitudes may jump from 360 to 0
    for (std::size_t n = 1; n < axis.points.size(); ++n)
      rise += std::remainder(axis.points[n] - axis.points[n - 1], 360);
    return !(rise > 0);
  }

  Result<> check_cells(const Sheet& sheet) {
    const field::Locator& locator = field::Locator::of(field_);
    if (4 * locator.usable_cells() < (sheet.columns - 1) * (sheet.rows - 1))
      return u_.refuse(
          fmt::format("{} do not make a grid; correct [field] mesh or coordinates", sheet.origin));
    if (field_.mesh->winds == Winds::east_and_north) return {};
    bool is_right_handed = locator.handedness() > 0;
    for (int a = 0; a < 2 && staggering_ == Staggering::none; ++a) {
      if (runs_backward(a) == field_.axes[a].reversed) continue;
      field_.variables[a].to_grid_units *= -1;
      is_right_handed = !is_right_handed;
    }
    if (is_right_handed) return {};
    return u_.refuse(
        "its grid is mirrored, so the sign of a wind along it is in doubt; put the files' columns and rows "
        "back in the model's own order");
  }

  platform::Objects& objects_;
  const Request& request_;
  const Surveys surveys_;
  const Directions& directions_;
  const Survey &u_, &v_;
  field::Description& field_;
  SheetFiles files_;
  const PointFinder points_{request_, u_, v_, files_};
  Staggering staggering_ = Staggering::none;
};

}  // namespace

bool needs_mesh(const Request& request, Surveys surveys) {
  const Survey &u = *surveys[0], &v = *surveys[1];
  if (std::ranges::any_of(surveys, [](const auto& one) { return one->rings.has_value(); })) return false;
  return u.curved ||
         (request.staggering ? request.staggering != Staggering::none : !v.curved && shifts_of_axes(u, v));
}

Result<> describe_mesh(platform::Objects& objects, const Request& request, Surveys surveys,
                       const Directions& directions, field::Description& field) {
  return MeshFinder(objects, request, surveys, directions, field).run();
}

Result<> describe_land(const Request& request, const Survey& wind, field::Description& field) {
  const bool has_faces = field.mesh && field.mesh->winds == field::Mesh::Winds::through_faces;
  if (has_faces && request.land_is_still == false)
    return wind.refuse("it is on a C-grid, where a fill value is a closed face; leave out [field] land");
  if (!request.land_is_still.value_or(has_faces)) return {};
  if (field.vertical.surface_pressure)
    return wind.refuse("it has a surface pressure, which says where the ground is; leave out [field] land");
  for (std::size_t v = 0; v < field.variables.size(); ++v)
    field.variables[v].fill = v < request.wind.size() ? field::Fill::still : field::Fill::dry;
  return {};
}

}  // namespace tidewright::dataset
