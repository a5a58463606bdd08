#include "dataset/grib/eccodes_tasks.hpp"

#include <eccodes.h>
#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <cmath>
#include <filesystem>
#include <fstream>
#include <numeric>
#include <sstream>

#include "base/deferred.hpp"
#include "base/own_files.hpp"
#include "dataset/grib/conformal.hpp"
#include "dataset/grib/healpix.hpp"
#include "dataset/grib/large_ensembles.hpp"
#include "dataset/helper.hpp"

namespace tidewright::dataset::grib {
namespace {

constexpr long points_max = 1 << 16;  // along an axis
constexpr std::size_t labels_kept_max = 50'000;

void* find_in_eccodes(const char* name) {
  // The bundle brings the library's tables along.
  static const bool once = [] {
    const auto tables = own_file("../share/tidewright/eccodes");
    return tables && ::setenv("ECCODES_DEFINITION_PATH", tables->c_str(), 0) == 0;
  }();
  static_cast<void>(once);
  return helper::find_symbol(TIDEWRIGHT_ECCODES_SONAME, name);
}

TW_DEFER(find_in_eccodes, codes_definition_path);
TW_DEFER(find_in_eccodes, codes_get_double);
TW_DEFER(find_in_eccodes, codes_get_double_array);
TW_DEFER(find_in_eccodes, codes_get_gaussian_latitudes);
TW_DEFER(find_in_eccodes, codes_get_long_array);
TW_DEFER(find_in_eccodes, codes_get_size);
TW_DEFER(find_in_eccodes, codes_get_string);
TW_DEFER(find_in_eccodes, codes_handle_delete);
TW_DEFER(find_in_eccodes, codes_handle_new_from_message);
TW_DEFER(find_in_eccodes, codes_handle_new_from_partial_message);
TW_DEFER(find_in_eccodes, codes_is_missing);
TW_DEFER(find_in_eccodes, codes_set_double);
TW_DEFER(find_in_eccodes, codes_set_long);

// Without them ecCodes aborts or fails, as it does on a damaged message.
void require_tables() {
  const char* const path = codes_definition_path(nullptr);
  for (const char* table : {"/boot.def", "/grib1/boot.def", "/grib2/boot.def"}) {
    std::istringstream folders(path != nullptr ? path : "");
    bool is_found = false;
    for (std::string folder; std::getline(folders, folder, ':');)
      is_found |= folder.starts_with("/MEMFS") || std::ifstream(folder + table).get() != EOF;
    if (!is_found) helper::lack(fmt::format("ecCodes cannot read its tables in {}", folders.str()));
  }
}

void demand(bool holds, const std::string& what) {
  if (holds) return;
  require_tables();
  throw std::runtime_error(fmt::format("ecCodes cannot make out a message's {}", what));
}

// The message with templates that every ecCodes knows, if it has others.
std::optional<Bytes> stand_in_for(ByteView message) {
  std::optional<Bytes> plain = with_plain_grid(message);
  std::optional<Bytes> small = with_small_ensemble(plain ? ByteView(*plain) : message);
  return small ? std::move(small) : std::move(plain);
}

// It refers to the bytes.
class Message {
 public:
  Message(ByteView bytes, bool is_whole) : stand_in_(stand_in_for(bytes)) {
    static bool has_tables = false;
    if (!std::exchange(has_tables, true)) require_tables();
    if (stand_in_) bytes = *stand_in_;
    handle_ = is_whole ? codes_handle_new_from_message(nullptr, bytes.data(), bytes.size())
                       : codes_handle_new_from_partial_message(nullptr, bytes.data(), bytes.size());
    demand(handle_ != nullptr, "header");
  }
  Message(const Message&) = delete;
  ~Message() { codes_handle_delete(handle_); }

  std::optional<double> find(const char* key) const {
    double value = 0;
    int error = 0;
    if (codes_get_double(handle_, key, &value) != 0 || codes_is_missing(handle_, key, &error) == 1) return {};
    return value;
  }
  double number(const char* key) const {
    const std::optional<double> value = find(key);
    demand(value && std::isfinite(*value), key);
    return *value;
  }
  // Some writers give a western one the sign bit, where ecCodes expects none.
  double longitude(const char* key) const {
    constexpr double sign_bit = 0x1p31;
    const double given = number(key), millionths = std::round(given * 1e6);
    const double degrees = millionths >= sign_bit ? (360e6 - (millionths - sign_bit)) / 1e6 : given;
    demand(std::abs(degrees) <= 720 && (millionths < sign_bit || degrees >= 0), key);
    return degrees;
  }
  double latitude(const char* key) const {
    demand(std::abs(number(key)) <= 90.01, key);
    return number(key);
  }
  std::vector<double> codes(const char* key) const {
    std::size_t size = 0;
    if (codes_get_size(handle_, key, &size) != 0 || size == 0) return {};
    std::vector<long> values(size);
    demand(codes_get_long_array(handle_, key, values.data(), &size) == 0, key);
    return {values.begin(), values.begin() + static_cast<std::ptrdiff_t>(size)};
  }
  std::string text(const char* key) const {
    char text[1024] = "";
    std::size_t size = sizeof text;
    return codes_get_string(handle_, key, text, &size) == 0 ? text : "";
  }
  std::vector<double> numbers(const char* key) const {
    std::size_t size = 0;
    if (codes_get_size(handle_, key, &size) != 0 || size == 0) return {};
    std::vector<double> values(size);
    demand(codes_get_double_array(handle_, key, values.data(), &size) == 0 && size == values.size(), key);
    return values;
  }
  void set(const char* key, double value) { demand(codes_set_double(handle_, key, value) == 0, key); }
  void set_whole(const char* key, long value) { demand(codes_set_long(handle_, key, value) == 0, key); }

 private:
  std::optional<Bytes> stand_in_;
  codes_handle* handle_;
};

Message open_header(ByteView header) { return Message(header, false); }

// In seconds: from the reference time to the field's end, and the length of the period that it is over.
struct Step {
  double end = 0, length = 0;  // the length is NaN if the period has another end, as over many forecasts
};

// The header's own date is not the field's, so a step in months or years would come out wrong.
Step step_of(const Message& message, bool is_edition_2) {
  static const std::map<int, double> common{{0, 60},        {1, 3600},      {2, 86400},
                                            {10, 3 * 3600}, {11, 6 * 3600}, {12, 12 * 3600}};
  const auto seconds = [&](double count, double unit) {
    const int code = static_cast<int>(unit);
    if (count == 0 || code == (is_edition_2 ? 13 : 254)) return count;
    if (!is_edition_2 && (code == 13 || code == 14)) return count * (code == 13 ? 900 : 1800);
    return common.contains(code) ? count * common.at(code) : NAN;
  };
  const double unit = message.find("indicatorOfUnitOfTimeRange").value_or(-1);
  if (is_edition_2 && message.find("numberOfTimeRange").value_or(1) > 1) {
    // The outermost comes first. As in ecCodes, that which runs along the forecast ends the step.
    constexpr double along_the_forecast = 2;
    const std::vector<double> kinds = message.numbers("typeOfTimeIncrement"),
                              lengths = message.numbers("lengthOfTimeRange"),
                              units = message.numbers("indicatorOfUnitForTimeRange");
    const std::size_t range = std::ranges::find(kinds, along_the_forecast) - kinds.begin();
    if (range >= std::min({kinds.size(), lengths.size(), units.size()})) return {NAN};
    const double length = seconds(lengths[range], units[range]);
    return {seconds(message.find("forecastTime").value_or(0), unit) + length, range == 0 ? length : NAN};
  }
  if (is_edition_2) {
    const double length = seconds(message.find("lengthOfTimeRange").value_or(0),
                                  message.find("indicatorOfUnitForTimeRange").value_or(-1));
    return {seconds(message.find("forecastTime").value_or(0), unit) + length, length};
  }
  const double first = message.find("P1").value_or(255), second = message.find("P2").value_or(255);
  switch (static_cast<int>(message.number("timeRangeIndicator"))) {
    case 0: return {seconds(first, unit)};
    case 1: return {};
    case 113:
    case 123: return {0, NAN};
    case 2:
    case 3:
    case 4:
    case 5: return {seconds(second, unit), first <= second ? seconds(second - first, unit) : NAN};
    case 10: return {seconds(first * 256 + second, unit)};
    default: return {NAN};
  }
}

constexpr int missing_code = 255;  // which a writer leaves where it has nothing to say

// By the WMO's table 1.2.
Label::Dated dating_of(const Message& message) {
  switch (static_cast<int>(message.find("significanceOfReferenceTime").value_or(-1))) {
    case 0:
    case 1:
    case 3:
    case 5:
    case missing_code: return Label::Dated::by_start;
    case 2: return Label::Dated::when_valid;
    case 4: return Label::Dated::by_local_time;
    default: return Label::Dated::otherwise;
  }
}

std::string name_at_other_heights(ByteView header, bool is_edition_2) {
  constexpr long unusual_height = 12'347;
  Bytes copy(header.begin(), header.end());  // the library writes to it
  Message message = open_header(copy);
  message.set_whole(is_edition_2 ? "scaledValueOfFirstFixedSurface" : "level", unusual_height);
  return message.text("shortName");
}

Label label_of(ByteView header) {
  const Message message = open_header(header);
  const bool is_edition_2 = message.number("edition") == 2;
  // Each of these names is a search through thousands of parameters. One paramId may have several, by centre
  // and by table.
  static std::map<std::vector<double>, Label> parameters;
  const std::string level_kind = message.text("typeOfLevel");
  const bool is_at_height = level_kind == "heightAboveGround";
  std::vector<double> codes{is_at_height ? 1.0 : 0.0};
  for (const char* key : {"edition", "centre", "paramId", "table2Version", "indicatorOfParameter"})
    codes.push_back(message.find(key).value_or(-1));
  auto parameter = parameters.find(codes);
  if (parameter == parameters.end()) {
    Label named{message.text("shortName"), message.text("name"), message.text("cfName"),
                message.text("units"), message.text("centre")};
    if (is_at_height) named.name_at_other_heights = name_at_other_heights(header, is_edition_2);
    if (named.name_at_other_heights == named.name) named.name_at_other_heights.clear();
    parameter = parameters.emplace(std::move(codes), std::move(named)).first;
  }
  Label label = parameter->second;
  // ecCodes has no name for GFS's depth of the boundary layer.
  if (label.name == "unknown" && label.centre == "kwbc" && message.find("discipline") == 0 &&
      message.find("parameterCategory") == 3 && message.find("parameterNumber") == 196)
    label = {"hpbl", "Planetary boundary layer height", "atmosphere_boundary_layer_thickness", "m",
             label.centre};
  label.level_kind = level_kind;
  label.level = message.find("level").value_or(0);
  // ecCodes cuts the fraction off a level of this edition.
  const std::optional<double> scaled =
      is_edition_2 ? message.find("scaledValueOfFirstFixedSurface") : std::nullopt;
  if (scaled)
    label.level = *scaled / std::pow(10, message.find("scaleFactorOfFirstFixedSurface").value_or(0));
  if (label.level_kind.starts_with("isobaricIn")) {
    if (scaled || label.level_kind == "isobaricInPa") label.level /= 100;
    label.level_kind = "isobaricInhPa";
  }
  const Step step = step_of(message, is_edition_2);
  label.step = step.end;
  if (is_edition_2) label.dated = dating_of(message);
  label.statistic = statistic_of([&](const char* key) { return message.codes(key); });
  if (label.statistic.key.empty() && step.length != 0)
    label.mean_s = label.dated == Label::Dated::when_valid ? NAN : step.length;
  if (label.statistic.key == "typeOfStatisticalProcessing=1" || label.statistic.key == "timeRangeIndicator=4")
    label.sum_s = label.dated == Label::Dated::when_valid ? NAN : step.length;
  label.member = member_of_large_ensemble(header);
  if (!label.member) label.member = message.find("perturbationNumber");
  if (!label.member) label.member = message.find("number");
  const std::vector<double> coefficients = message.numbers("pv");
  label.coefficients_hash = XXH3_64bits(coefficients.data(), std::span(coefficients).size_bytes());
  return label;
}

// Most grids lie on whole millionths of a degree, and then have the same doubles as in any other format.
std::vector<double> evenly(double first, double last, long count) {
  std::vector<double> points;
  for (long i = 0; i < count; ++i) {
    const double point = first + (last - first) * i / std::max(count - 1, 1L),
                 round = std::round(point * 1e6) / 1e6;
    points.push_back(std::abs(point - round) < 1e-9 ? round : point);
  }
  return points;
}

std::vector<double> longitudes_of(const Message& message, long count) {
  double first = message.longitude("longitudeOfFirstGridPointInDegrees");
  double last = message.longitude("longitudeOfLastGridPointInDegrees");
  const bool westward = message.number("iScansNegatively") != 0;
  double &west = westward ? last : first, &east = westward ? first : last;
  if (west >= east && count > 1) (west >= 180 ? west : east) += west >= 180 ? -360 : 360;
  // GRIB 1 has only thousandths of a degree, so a global grid's last longitude may be rounded.
  if (const double global = 360 - 360.0 / count; std::abs(east - west - global) < 1e-3) east = west + global;
  const std::optional<double> step = message.find("iDirectionIncrementInDegrees");
  demand(!step || *step <= 0 || count == 1 || std::abs((east - west) / (count - 1) - *step) < 2e-3,
         "longitudes");
  return evenly(first, last, count);
}

std::vector<double> all_gaussian_latitudes(double half) {
  demand(half >= 1 && half <= 8000, "Gaussian number");
  std::vector<double> all(2 * static_cast<std::size_t>(half));
  demand(codes_get_gaussian_latitudes(static_cast<long>(half), all.data()) == 0, "latitudes");
  return all;
}

std::vector<double> latitudes_of(const Message& message, long count, bool is_gaussian) {
  const double first = message.number("latitudeOfFirstGridPointInDegrees");
  const double last = message.number("latitudeOfLastGridPointInDegrees");
  demand(count == 1 || (first < last) == (message.number("jScansPositively") != 0), "order of latitudes");
  if (!is_gaussian) {
    const std::optional<double> step = message.find("jDirectionIncrementInDegrees");
    demand(!step || *step <= 0 || count == 1 || std::abs(std::abs(last - first) / (count - 1) - *step) < 2e-3,
           "latitudes");
    return evenly(first, last, count);
  }
  const double half = message.number("N");
  std::vector<double> all = all_gaussian_latitudes(half);
  const double slack = 20 / half;
  std::erase_if(all, [&](double at) {
    return at < std::min(first, last) - slack || at > std::max(first, last) + slack;
  });
  if (first < last) std::ranges::reverse(all);
  demand(std::ssize(all) == count, "latitudes");
  return all;
}

Grid reduced_gaussian_of(const Message& message) {
  constexpr double rounding = 2e-3;  // GRIB 1 has only thousandths of a degree
  Grid grid{.ring_points = message.numbers("pl")};
  const std::vector<double>& points = grid.ring_points;
  demand(!points.empty() && std::ranges::max(points) > 0, "rings");
  const auto is_set = [&](const char* flag) { return message.find(flag).value_or(0) != 0; };
  const double half = message.number("N"), all = std::reduce(points.begin(), points.end());
  const double gap = 360 - std::fmod(message.number("longitudeOfLastGridPointInDegrees") + 360, 360);
  // Some octahedral grids give the last longitude of a regular one, whose rings are a little shorter.
  const bool is_whole = static_cast<double>(points.size()) == 2 * half &&
                        message.number("longitudeOfFirstGridPointInDegrees") == 0 &&
                        gap < 360 / std::min(std::ranges::max(points), 4 * half) + rounding &&
                        (message.number("edition") == 1 || message.number("numberOfDataPoints") == all);
  if (!is_whole || message.number("latitudeOfFirstGridPointInDegrees") <= 0 ||
      std::ranges::any_of(std::array{"iScansNegatively", "jScansPositively", "jPointsAreConsecutive",
                                     "alternativeRowScanning"},
                          is_set))
    grid.refusal =
        "its reduced Gaussian grid is a region, or does not run southward and eastward from 0° east, which "
        "is "
        "not supported; supply the whole globe in that order, or regrid it";
  return grid;
}

// Says whether the message has them whole.
bool read_earth(const Message& message, ConformalMap& map) {
  const bool is_oblate = message.find("earthIsOblate") == 1;
  map.major = message.find(is_oblate ? "earthMajorAxisInMetres" : "radius").value_or(0);
  map.minor = message.find(is_oblate ? "earthMinorAxisInMetres" : "radius").value_or(0);
  // GRIB 1 can name only one sphere, and NCEP's maps are drawn on another.
  constexpr double ncep = 7, ncep_radius = 6'371'200;
  if (!is_oblate && message.number("edition") == 1 && message.find("centre") == ncep)
    map.major = map.minor = ncep_radius;
  return map.minor > 6.3e6 && map.minor <= map.major && map.major < 6.4e6;
}

// These two say what keeps the grid from being read, if anything does.
std::string read_map(const Message& message, bool is_polar, std::array<long, 2> counts, Grid& grid) {
  constexpr int southern = 0x80, bipolar = 0x40;
  constexpr double cell_slack = 0.1;
  const auto centre = static_cast<int>(message.number("projectionCentreFlag"));
  const std::optional<double> measured_at =
      message.number("edition") == 2 ? message.find("LaDInDegrees") : std::nullopt;
  ConformalMap map{.meridian = message.longitude(is_polar ? "orientationOfTheGridInDegrees" : "LoVInDegrees"),
                   .is_polar = is_polar};
  if (!read_earth(message, map)) return "does not give the size of the Earth";
  if ((centre & bipolar) != 0) return "is bipolar";
  if (is_polar) {
    // NCEP's library turns it half round, and ecCodes measures it at 60° north. Some writers flag it with 1.
    if (message.number("edition") == 1 && centre != 0)
      return "is a southern one in GRIB 1, whose points readers place in different ways";
    if ((centre & ~southern) != 0) return "has an unknown projectionCentreFlag";
    const double parallel = message.number("edition") == 2 ? message.number("LaDInDegrees") : 60;
    if (parallel < 0 && (centre & southern) == 0)
      return "is centred on the north pole, but measured in the south";
    map.parallels.fill((centre & southern) != 0 ? -std::abs(parallel) : parallel);
  } else {
    map.parallels = {message.number("Latin1InDegrees"), message.number("Latin2InDegrees")};
    if ((centre & southern) != 0 && map.parallels[0] + map.parallels[1] > 0)
      return "is centred on the south pole, but has its standard parallels in the north";
    // Most writers leave this one 0.
    if (const double pole = message.find("latitudeOfSouthernPoleInDegrees").value_or(0);
        pole != 0 && std::abs(pole) < 90)
      return "is oblique";
  }
  if (map.parallels[0] + map.parallels[1] == 0 ||
      std::max(std::abs(map.parallels[0]), std::abs(map.parallels[1])) > 90)
    return "has impossible standard parallels";
  // GRIB's manual measures the spacing at LaD, and ecCodes on the map.
  if (!is_polar && measured_at &&
      !(std::abs(map.scale_at(*measured_at) - 1) * static_cast<double>(std::ranges::max(counts)) <
        cell_slack))
    return "has a spacing that is in doubt, as its LaD is not a standard parallel";
  const std::array first = map.place_of(message.longitude("longitudeOfFirstGridPointInDegrees"),
                                        message.latitude("latitudeOfFirstGridPointInDegrees"));
  const std::array steps{message.number("DxInMetres") * (message.number("iScansNegatively") != 0 ? -1 : 1),
                         message.number("DyInMetres") * (message.number("jScansPositively") != 0 ? 1 : -1)};
  demand(std::isfinite(first[0] + first[1]) && steps[0] * steps[1] != 0, "map");
  for (int a = 0; a < 2; ++a)
    (a == 0 ? grid.longitudes : grid.latitudes) =
        evenly(first[a], first[a] + steps[a] * static_cast<double>(counts[a] - 1), counts[a]);
  grid.projection = map.for_proj();
  return {};
}

std::string read_pole(const Message& message, Grid& grid) {
  grid.pole = {std::remainder(message.longitude("longitudeOfSouthernPoleInDegrees") + 180, 360),
               -message.latitude("latitudeOfSouthernPoleInDegrees")};
  return message.number("angleOfRotationInDegrees") == 0 ? "" : "is turned about its own pole";
}

// In GRIB 1, ecCodes names the grid only once it has seen the data.
std::string kind_of_grid(const Message& message) {
  if (message.number("edition") == 2) return message.text("gridType");
  const double type = message.find("dataRepresentationType").value_or(255);
  for (const auto& [number, name] : {std::pair{3, "lambert"}, {5, "polar_stereographic"}, {10, "rotated_ll"}})
    if (type == number) return name;
  if (type != 0 && type != 4) return fmt::format("of type {}", type);
  return fmt::format("{}_{}", message.find("Ni") ? "regular" : "reduced", type == 0 ? "ll" : "gg");
}

}  // namespace

Bytes label_fields(ByteView headers) {
  // ecCodes takes half a millisecond for each, and a job's files repeat the same ones.
  static std::map<std::pair<std::uint64_t, std::uint64_t>, Label> known;
  if (known.size() > labels_kept_max) known.clear();
  std::vector<Label> labels;
  const std::vector<Bytes> all = wire::decode<std::vector<Bytes>>(headers).value();
  for (const Bytes& header : all) {
    const XXH128_hash_t hash = XXH3_128bits(header.data(), header.size());
    const auto [found, is_new] = known.try_emplace({hash.low64, hash.high64});
    if (is_new) found->second = label_of(header);
    labels.push_back(found->second);
  }
  return wire::encode(labels);
}

Bytes read_grid(ByteView question) {
  const Bytes header = wire::decode<Bytes>(question).value();
  const Message message = open_header(header);
  const std::string kind = kind_of_grid(message);
  constexpr int offsets = 0x0e;
  const double source = message.find("sourceOfGridDefinition").value_or(0);
  const bool is_predefined = source != 0 && source != missing_code;
  if (message.number("edition") == 2 &&
      ((static_cast<int>(message.find("scanningMode").value_or(0)) & offsets) != 0 || is_predefined))
    return wire::encode(
        Grid{.refusal = fmt::format(
                 "its grid ({}) is {}, which is not supported; correct its keys, as `grib_set` can, or "
                 "regrid it after turning any winds along it to east and north",
                 kind, is_predefined ? "defined outside the file" : "staggered")});
  if (std::optional<Grid> rings =
          kind == "reduced_gg" ? reduced_gaussian_of(message) : healpix_grid_of(header)) {
    rings->coefficients = message.numbers("pv");
    return wire::encode(*rings);
  }
  Grid grid;
  const bool is_map = kind == "lambert" || kind == "polar_stereographic",
             is_rotated = kind == "rotated_ll" && message.find("Ni");
  if ((kind != "regular_ll" && kind != "regular_gg" && !is_map && !is_rotated) ||
      message.find("alternativeRowScanning").value_or(0) != 0) {
    grid.refusal = fmt::format(
        "its grid ({}) is of a kind that is not supported, or its rows run both ways; regrid it to "
        "longitude and latitude, as `cdo remapbil` does, after turning any winds along it to east and north",
        kind);
    if (message.find("uvRelativeToGrid") == 1)
      grid.refusal +=
          ". Its uvRelativeToGrid says that they do lie along it, and `cdo remapbil` does not turn them; "
          "`wgrib2 -new_grid_winds earth -new_grid latlon ...` does both";
    return wire::encode(grid);
  }
  const double columns = message.number(is_map ? "Nx" : "Ni"), rows = message.number(is_map ? "Ny" : "Nj");
  demand(columns >= 1 && columns <= points_max && rows >= 1 && rows <= points_max, "size");
  const std::array counts{static_cast<long>(columns), static_cast<long>(rows)};
  if (!is_map) {
    grid.longitudes = longitudes_of(message, counts[0]);
    grid.latitudes = latitudes_of(message, counts[1], kind == "regular_gg");
  }
  if (is_map || is_rotated) {
    constexpr int along_the_grid = 0x08, staggered = 0x0f;
    std::string flaw = is_map ? read_map(message, kind != "lambert", counts, grid) : read_pole(message, grid);
    if ((static_cast<int>(message.number("scanningMode")) & staggered) != 0) flaw = "is staggered";
    if (!flaw.empty())
      grid.refusal = fmt::format(
          "its grid ({}) {}, which is not supported; correct its keys, as `grib_set` can, or regrid it after "
          "turning any winds along it to east and north",
          kind, flaw);
    grid.has_winds_along_it =
        (static_cast<int>(message.number("resolutionAndComponentFlags")) & along_the_grid) != 0;
  }
  grid.by_columns = message.number("jPointsAreConsecutive") != 0;
  grid.coefficients = message.numbers("pv");
  return wire::encode(grid);
}

Bytes list_gaussian_latitudes(ByteView half) {
  return wire::encode(all_gaussian_latitudes(static_cast<double>(wire::decode<std::uint64_t>(half).value())));
}

Bytes decode_field(ByteView bytes) {
  Message message(bytes, true);
  message.set("missingValue", missing_from);
  const std::vector<double> values = message.numbers("values");
  // The WMO scales a constant as any other value. ecCodes does not, and writers follow either.
  const double constant = message.find("bitsPerValue") == 0 ? message.find("referenceValue").value_or(0) : 0;
  if (constant != 0 && message.find("decimalScaleFactor").value_or(0) != 0 &&
      std::ranges::count(values, constant) > 0 && std::ranges::all_of(values, [&](double value) {
        return value == constant || std::abs(value) >= missing_from;
      }))
    helper::refuse(
        "a constant field has a decimalScaleFactor, which only some programs apply. If ecCodes wrote it, "
        "`grib_set -w bitsPerValue=0 -s decimalScaleFactor=0 OLD NEW` removes the doubt");
  Bytes floats(values.size() * sizeof(float));
  for (std::size_t i = 0; i < values.size(); ++i) {
    const float value = std::abs(values[i]) < missing_from ? static_cast<float>(values[i]) : NAN;
    std::memcpy(&floats[i * sizeof value], &value, sizeof value);
  }
  return floats;
}

}  // namespace tidewright::dataset::grib
