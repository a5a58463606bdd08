#include "dataset/mesh/projection.hpp"

#include <proj.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <cstdio>
#include <filesystem>
#include <regex>

#include "dataset/helper.hpp"
#include "field/grids/quad.hpp"
#include "field/maths.hpp"

namespace tidewright::dataset {
namespace {

using field::Vec;

constexpr std::size_t stencil = 6, side_min = 17, side_max = 129;
// In radians. Rounding to 6 mm all but always hides the last bits of PROJ's answers.
constexpr double quantum = 0x1p-30, error_max = 3e-9;

struct Question {
  std::string projection;
  std::vector<double> x, y;  // in metres
  void serialize(auto& archive) { archive(projection, x, y); }
};
struct Answer {
  std::vector<double> x, y;  // in radians
  std::string complaint;
  bool is_oblate = false;
  void serialize(auto& archive) { archive(x, y, complaint, is_oblate); }
};

#define TW_PROJ(name) reinterpret_cast<decltype(&(name))>(helper::find_symbol(TIDEWRIGHT_PROJ_SONAME, #name))

// Lets PROJ open only what lies beside its database, whatever a projection names.
void confine(PJ_CONTEXT* context, std::filesystem::path& folder) {
  const char* database = TW_PROJ(proj_context_get_database_path)(context);
  folder = std::filesystem::path(database != nullptr ? database : "").parent_path();
  static constexpr auto stream = [](PROJ_FILE_HANDLE* file) { return reinterpret_cast<std::FILE*>(file); };
  PROJ_FILE_API files{.version = 1};
  files.open_cbk = [](auto*, const char* name, PROJ_OPEN_ACCESS, void* own) {
    const auto& allowed = *static_cast<std::filesystem::path*>(own);
    const bool is_own = !allowed.empty() && std::filesystem::path(name).parent_path() == allowed;
    return reinterpret_cast<PROJ_FILE_HANDLE*>(is_own ? std::fopen(name, "rbe") : nullptr);
  };
  files.read_cbk = [](auto*, auto* file, void* to, std::size_t bytes, void*) {
    return std::fread(to, 1, bytes, stream(file));
  };
  files.seek_cbk = [](auto*, auto* file, long long offset, int whence, void*) -> int {
    return std::fseek(stream(file), offset, whence) == 0;
  };
  files.tell_cbk = [](auto*, auto* file, void*) -> unsigned long long { return std::ftell(stream(file)); };
  files.close_cbk = [](auto*, auto* file, void*) { std::fclose(stream(file)); };
  files.write_cbk = [](auto...) -> std::size_t { return 0; };
  files.exists_cbk = [](auto...) { return 0; };
  files.mkdir_cbk = [](auto...) { return 0; };
  files.unlink_cbk = [](auto...) { return 0; };
  files.rename_cbk = [](auto...) { return 0; };
  TW_PROJ(proj_context_set_enable_network)(context, 0);
  if (TW_PROJ(proj_context_set_fileapi)(context, &files, &folder) == 0)
    throw std::runtime_error("PROJ cannot be kept from other files");
}

// In a helper. It needs no database of PROJ's, and shifts no datum.
Answer invert(Question question) {
  using Object = std::unique_ptr<PJ, decltype(&proj_destroy)>;
  std::filesystem::path folder;
  const std::unique_ptr<PJ_CONTEXT, decltype(&proj_context_destroy)> context(TW_PROJ(proj_context_create)(),
                                                                             TW_PROJ(proj_context_destroy));
  confine(context.get(), folder);
  const auto create = [&](const std::string& text) {
    return Object(TW_PROJ(proj_create)(context.get(), text.c_str()), TW_PROJ(proj_destroy));
  };
  if (question.projection.find("proj=") == std::string::npos ||
      question.projection.find('[') != std::string::npos) {
    const Object system = create(question.projection);
    const char* text =
        system ? TW_PROJ(proj_as_proj_string)(context.get(), system.get(), PJ_PROJ_4, nullptr) : nullptr;
    question.projection = text != nullptr ? text : "";
  }
  std::vector<std::string> words;
  boost::split(words, question.projection, boost::is_space());
  std::erase_if(words, [](const std::string& word) {
    return std::ranges::any_of(std::array{"type=", "units=", "to_meter=", "towgs84=", "grids=", "init="},
                               [&](const char* key) { return word.find(key) != std::string::npos; });
  });
  const Object map = create(boost::join(words, " "));
  if (!map || TW_PROJ(proj_angular_output)(map.get(), PJ_INV) == 0 ||
      TW_PROJ(proj_angular_input)(map.get(), PJ_INV) != 0)
    return {.complaint = "is not one of a map that PROJ knows"};
  const std::size_t count = question.x.size();
  TW_PROJ(proj_trans_generic)
  (map.get(), PJ_INV, question.x.data(), sizeof(double), count, question.y.data(), sizeof(double), count,
   nullptr, 0, 0, nullptr, 0, 0);
  // On the Earth's ellipsoid, a degree of the equator is 0.67% longer than one across it.
  const auto distance = [&](double east, double north) {
    return TW_PROJ(proj_lp_dist)(map.get(), PJ_COORD{{0, 0, 0, 0}}, PJ_COORD{{east, north, 0, 0}});
  };
  return {std::move(question.x), std::move(question.y), "", distance(0.01, 0) > 1.005 * distance(0, 0.01)};
}

Bytes invert_task(ByteView request) { return wire::encode(invert(wire::decode<Question>(request).value())); }

// Lagrange's polynomial through the nearest few of `side` even points, at a place that is counted in those.
struct Weights {
  Weights(double place, std::size_t side)
      : first(static_cast<std::size_t>(field::between(place - 2, 0, static_cast<double>(side - stencil)))) {
    for (std::size_t k = 0; k < stencil; ++k) {
      each[k] = 1;
      for (std::size_t other = 0; other < stencil; ++other)
        if (other != k)
          each[k] *= (place - static_cast<double>(first + other)) /
                     (static_cast<double>(k) - static_cast<double>(other));
    }
  }
  Vec of(const Vec* values, std::size_t stride) const {
    Vec sum{};
    for (std::size_t k = 0; k < stencil; ++k)
      for (int a = 0; a < 3; ++a) sum[a] += each[k] * values[(first + k) * stride][a];
    return sum;
  }

  std::size_t first;
  std::array<double, stencil> each{};
};

// Calls take(n, vector) for every pair of places, x fastest. They run from 0 to 1.
void interpolate(const std::vector<Vec>& table, const std::array<std::vector<double>, 2>& places, auto take) {
  const auto side = static_cast<std::size_t>(std::sqrt(table.size()));
  const auto last = static_cast<double>(side - 1);
  std::vector<Weights> columns;
  for (const double x : places[0]) columns.emplace_back(x * last, side);
  std::vector<Vec> row(side);
  for (std::size_t n = 0; const double y : places[1]) {
    const Weights across(y * last, side);
    for (std::size_t i = 0; i < side; ++i) row[i] = across.of(&table[i], side);
    for (const Weights& along : columns) take(n++, along.of(row.data(), 1));
  }
}

std::vector<double> evenly(std::size_t count) {
  std::vector<double> places(count);
  for (std::size_t n = 0; n < count; ++n) places[n] = static_cast<double>(n) / static_cast<double>(count - 1);
  return places;
}

Result<std::vector<Vec>> tabulate(const std::string& projection,
                                  const std::array<std::vector<double>, 2>& axes, double metres,
                                  std::size_t side) {
  const auto [west, east] = std::ranges::minmax(axes[0]);
  const auto [south, north] = std::ranges::minmax(axes[1]);
  Question question{projection};
  for (const double y : evenly(side))
    for (const double x : evenly(side)) {
      question.x.push_back((west + x * (east - west)) * metres);
      question.y.push_back((south + y * (north - south)) * metres);
    }
  const Result<Answer> answer = helper::ask<Answer>(invert_task, question, "it");
  if (!answer) return bad_input("cannot be worked out: " + answer.error().message);
  if (!answer->complaint.empty()) return bad_input(answer->complaint);
  std::vector<Vec> table;
  for (std::size_t n = 0; n < std::min(answer->x.size(), answer->y.size()); ++n) {
    if (!std::isfinite(answer->x[n] + answer->y[n])) break;
    Vec& point = table.emplace_back(
        in_space({answer->x[n] / field::maths::degree, answer->y[n] / field::maths::degree}));
    for (double& part : point) part = field::nearest_whole(part / quantum) * quantum;
  }
  if (table.size() != side * side) return bad_input("puts a part of the grid off the Earth");
  return table;
}

}  // namespace

Result<std::vector<Vec>> tabulate_map(const std::string& projection,
                                      const std::array<std::vector<double>, 2>& axes, double metres) {
  Result<std::vector<Vec>> table = tabulate(projection, axes, metres, side_min);
  for (std::size_t side = 2 * side_min - 1; table && side < 2 * side_max; side = 2 * side - 1) {
    Result<std::vector<Vec>> finer = tabulate(projection, axes, metres, side);
    TW_TRY(finer);
    double error = 0;
    interpolate(*table, {evenly(side), evenly(side)}, [&](std::size_t n, const Vec& point) {
      error = std::max(error, field::distance(point, (*finer)[n]));
    });
    if (error <= error_max) return table;
    table = std::move(finer);
  }
  TW_TRY(table);
  return bad_input("has a tear or a point within the grid");
}

Result<bool> is_of_an_ellipsoid(const std::string& projection) {
  const Result<Answer> answer = helper::ask<Answer>(invert_task, Question{projection, {0}, {0}}, "it");
  if (answer && answer->complaint.empty()) return answer->is_oblate;
  static const std::regex ellipsoid(
      R"((?:ELLIPSOID|SPHEROID)\["[^"]{0,200}", *[0-9.]{1,30}, *([0-9.]{1,30}))");
  if (std::smatch found; std::regex_search(projection, found, ellipsoid))
    return std::strtod(found.str(1).c_str(), nullptr) > 0;  // the inverse flattening, or 0 for a sphere
  return bad_input(answer ? answer->complaint : "cannot be read: " + answer.error().message);
}

void unproject(Sheet& sheet) {
  std::array<std::vector<double>, 2> places = sheet.source.axes;
  for (std::vector<double>& axis : places) {
    const auto [low, high] = std::ranges::minmax(axis);
    for (double& place : axis) place = (place - low) / (high - low);
  }
  interpolate(sheet.source.map, places,
              [&](std::size_t n, const Vec& point) { sheet.points[n] = on_sphere(point); });
  sheet.units.clear();
}

}  // namespace tidewright::dataset
