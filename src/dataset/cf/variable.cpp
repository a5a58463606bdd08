#include "dataset/cf/variable.hpp"

#include <fmt/format.h>

#include <xxhash.h>

#include <boost/algorithm/string.hpp>
#include <cmath>

#include "base/wire.hpp"
#include "dataset/cf/packing.hpp"
#include "dataset/cf/units.hpp"
#include "dataset/recent.hpp"
#include "dataset/zarr_labels.hpp"

namespace tidewright::dataset::cf {
namespace {

// Boost's asks the locale for each letter, which was a quarter of the work of reading a header.
bool is_same_letter(char of_text, char of_word) {
  return (of_text >= 'A' && of_text <= 'Z' ? of_text | 0x20 : of_text) == of_word;
}

// A name with its own symbol in brackets, as in ARCO-ERA5's "Hectopascal(hPa)", is that symbol.
std::string without_gloss(const std::string& units) {
  const std::size_t open = units.find('(');
  if (open == units.npos || !units.ends_with(')')) return units;
  const std::string name = boost::trim_copy(units.substr(0, open)),
                    symbol = units.substr(open + 1, units.size() - open - 2);
  return name.size() > symbol.size() && conversion(name, symbol) == 1 ? symbol : units;
}

// Longitudes are often turned to another range, and left with the old one's limits.
Array trusted_header(const Variable& variable, Array coordinate) {
  if (variable.role_of(coordinate) == x && has_any_of(variable.units_of(coordinate), {"deg"}))
    coordinate.attributes["valid_range"] = {{}, {-720, 720}, Type::f64};
  return coordinate;
}

using Values = std::vector<double>;

// None, if any is missing.
Values unpacked(Values values, Array header, const Packing& packing, bool is_axis) {
  // An axis that was joined keeps the ends of its first part for its range.
  for (const char* limit : {"valid_range", "valid_min", "valid_max"}) header.attributes.erase(limit);
  const Packing lenient = is_axis ? Packing::of(header).value_or(packing) : packing;
  for (double& value : values) {
    // NumPy's "not a time", and NetCDF's fill values, survive a change of type.
    const bool written = std::abs(value) < 9e18 && value != default_fill(Type::i32);
    const bool may_be_mark = std::abs(value) < 1e8 && looks_like_a_mark(value);
    value = (may_be_mark ? packing : lenient).unpack(value);
    if (!written || !std::isfinite(value)) return {};
  }
  return values;
}

// Every variable of every file has the same long axes, so each is vetted once.
Values unpacked_once(Values values, Array header, const Packing& packing, bool is_axis) {
  constexpr std::size_t long_min = 256, long_max = 1 << 17;
  static auto& known = *new Recent<std::array<std::uint64_t, 4>, Values>(4 * MiB);
  if (values.size() < long_min || values.size() > long_max)
    return unpacked(std::move(values), std::move(header), packing, is_axis);
  const Bytes rules = wire::encode(std::pair(header, is_axis));
  const XXH128_hash_t of_rules = XXH3_128bits(rules.data(), rules.size()),
                      of_values = XXH3_128bits(values.data(), std::span(values).size_bytes());
  const auto make = [&]() -> Result<std::shared_ptr<const Values>> {
    return std::make_shared<const Values>(unpacked(std::move(values), std::move(header), packing, is_axis));
  };
  return **known.get({of_rules.low64, of_rules.high64, of_values.low64, of_values.high64}, make,
                     [](const Values& made) { return std::span(made).size_bytes() + 256; });
}

}  // namespace

bool is_any_of(const std::string& text, Words words) {
  return std::ranges::any_of(
      words, [&](std::string_view word) { return std::ranges::equal(text, word, is_same_letter); });
}

bool has_any_of(const std::string& text, Words words) {
  return std::ranges::any_of(words, [&](std::string_view word) {
    return word.empty() ||
           (word.size() <= text.size() && !std::ranges::search(text, word, is_same_letter).empty());
  });
}

bool starts_with_word(const std::string& text, std::string_view word) {
  return std::ranges::equal(std::string_view(text).substr(0, word.size()), word, is_same_letter);
}

bool is_longitude_unit(const std::string& units) {
  return has_any_of(units, {"east", "_e", "degreee", "degreese"});
}

std::string units_in_file(const Array& array) {
  for (const char* attribute : {"units", "Units", "unit", "Unit"})
    if (const std::string units = array.text(attribute); !units.empty()) return without_gloss(units);
  return {};
}

tl::unexpected<Error> refusal(const std::string& path, const std::string& variable,
                              const std::string& problem_and_remedy) {
  return bad_input(fmt::format("{}: variable \"{}\": {}", path, variable, problem_and_remedy));
}

bool spans(const Array& array, const Dimension* dimension) {
  return dimension != nullptr && std::ranges::count(array.dimensions, dimension->name, &Dimension::name) > 0;
}

Variable::Variable(Means means, const Container& container, const Array& array, const std::string& path,
                   const Request& request, SharedCoordinates* shared)
    : means_(means), container_(container), array_(array), path_(path), request_(request), shared_(shared) {
  std::vector<std::string> names, listed;
  for (const Dimension& dimension : array.dimensions) names.push_back(dimension.name);
  boost::split(listed, array.text("coordinates"), boost::is_any_of(" \t\n,"));
  names.insert(names.end(), listed.begin(), listed.end());
  for (const std::string& name : names)
    if (const Array* found = container.find(name); found && std::ranges::count(attached_, found) == 0)
      attached_.push_back(found);
}

bool Variable::is_shared(const Array& coordinate) const {
  const std::vector<Array>& all = container_.arrays();
  return shared_ != nullptr && !std::less()(&coordinate, all.data()) &&
         std::less()(&coordinate, all.data() + all.size());
}

const Dimension* Variable::dimension(Role role) const {
  return dimensions_[role] < 0 ? nullptr : &array_.dimensions[dimensions_[role]];
}

std::string Variable::units_of(const Array& array) const {
  if (const auto given = request_.units.find(array.name); given != request_.units.end()) return given->second;
  return units_in_file(array);
}

bool Variable::is_forecast_period(const Array& coordinate) const {
  return coordinate.text("standard_name") == "forecast_period" ||
         (has_any_of(coordinate.name, {"step", "lead", "forecast", "timedelta"}) &&
          conversion(units_of(coordinate), "s"));
}

Result<> Variable::add_samples(const Array& coordinate, std::vector<double>& samples, int flat,
                               std::uint64_t place) const {
  constexpr std::size_t count = 7;
  const Result<Packing> packing = Packing::of(coordinate);
  if (!packing || values_in(coordinate.shape()) == 0) return {};
  std::array<std::array<std::byte, 8>, count> stored{};
  std::vector<Selection> selections;
  for (std::size_t n = 0; n < count; ++n) {
    Shape start = coordinate.shape();
    for (std::uint64_t& index : start) index = (2 * n + 1) * index / (2 * count);
    if (flat >= 0) start[flat] = place;
    selections.push_back({start, Shape(start.size(), 1), stored[n].data()});
  }
  TW_TRY(container_.read(means_, coordinate, selections));
  for (const auto& bytes : stored)
    samples.push_back(packing->unpack(with_type(coordinate.type, [&](auto zero) {
      return static_cast<double>(load<decltype(zero)>(bytes.data()));
    })));
  return {};
}

Result<std::vector<float>> Variable::box_of(const Array& other, const Shape& start,
                                            const Shape& count) const {
  const Result<Packing> packing = Packing::of(trusted_header(*this, other));
  if (!packing || !other.refusal.empty())
    return refusal(path_, other.name, packing ? other.refusal : packing.error().message);
  Bytes raw(values_in(count) * size_of(other.type));
  const Selection box{start, count, raw.data()};
  TW_TRY(container_.read(means_, other, {&box, 1}));
  std::vector<float> values(values_in(count));
  packing->unpack(raw.data(), values.size(), values.data());
  return values;
}

Result<std::vector<double>> Variable::exact_box_of(const Array& other, const Shape& start,
                                                   const Shape& count) const {
  const Result<Packing> packing = Packing::of(other);
  if (!packing) return refusal(path_, other.name, packing.error().message);
  Bytes raw(values_in(count) * size_of(other.type));
  const Selection box{start, count, raw.data()};
  TW_TRY(container_.read(means_, other, {&box, 1}));
  std::vector<double> values(values_in(count));
  with_type(other.type, [&]<class Raw>(Raw) {
    for (std::size_t i = 0; i < values.size(); ++i)
      values[i] = packing->unpack(static_cast<double>(load<Raw>(&raw[i * sizeof(Raw)])));
  });
  return values;
}

Result<std::vector<std::string>> Variable::labels_of(const Array& text) const {
  return request_.format == field::Format::zarr ? zarr_labels(means_, path_, text)
                                                : container_.labels(means_, text);
}

Result<std::vector<double>> Variable::values_of(const Array& coordinate) const {
  constexpr std::size_t shared_max = 8, shared_values_max = 1 << 14;
  const Role role = role_of(coordinate);
  const bool is_axis = std::ranges::count(coordinates_, &coordinate) > 0 || role == time;
  const std::tuple key{&coordinate, role, is_axis};
  if (is_shared(coordinate) && shared_->values.contains(key)) return shared_->values.at(key);
  Array trusted = trusted_header(*this, coordinate);
  const Result<Packing> packing = Packing::of(trusted);
  if (!packing)
    return refuse(fmt::format("its coordinate \"{}\": {}", coordinate.name, packing.error().message));
  Result<std::vector<double>> values = stored_values(means_, container_, coordinate);
  if (!values && values.error().kind == Error::Kind::bad_input) return refuse(values.error().message);
  TW_TRY(values);
  if (values->empty()) return values;
  values = unpacked_once(std::move(*values), std::move(trusted), *packing, is_axis);
  if (values->empty())
    return refuse(
        fmt::format("its coordinate \"{}\" has missing values; write the file again", coordinate.name));
  if (is_shared(coordinate) && shared_->values.size() < shared_max && values->size() <= shared_values_max)
    shared_->values.emplace(key, *values);
  return values;
}

Result<> Variable::scan(const Array& coordinate,
                        const std::function<Result<>(std::span<const double>)>& take) const {
  constexpr std::uint64_t read_min = 1 << 18, read_max = 1 << 24, given_max = 4096;
  const Result<Packing> packing = Packing::of(coordinate);
  if (!packing || !coordinate.refusal.empty())
    return refuse(fmt::format("its coordinate \"{}\": {}", coordinate.name,
                              packing ? coordinate.refusal : packing.error().message));
  const std::uint64_t piece = coordinate.access == Access::ranges ? 1 : coordinate.piece[0];
  const std::uint64_t length = coordinate.dimensions[0].length,
                      step = std::min(piece * std::max<std::uint64_t>(read_min / piece, 1), read_max);
  Bytes raw(std::min(step, length) * size_of(coordinate.type));
  std::vector<double> values;
  for (std::uint64_t first = 0; first < length; first += step) {
    const Selection some{{first}, {std::min(step, length - first)}, raw.data()};
    TW_TRY(container_.read(means_, coordinate, {&some, 1}));
    for (std::uint64_t done = 0; done < some.count[0]; done += given_max) {
      values.resize(std::min(given_max, some.count[0] - done));
      with_type(coordinate.type, [&]<class Raw>(Raw) {
        for (std::size_t i = 0; i < values.size(); ++i)
          values[i] = packing->unpack(static_cast<double>(load<Raw>(&raw[(done + i) * sizeof(Raw)])));
      });
      TW_TRY(take(values));
    }
  }
  return {};
}

const Array* find_lone(const Variable& variable, Role role) {
  const auto found = std::ranges::find_if(variable.attached(), [&](const Array* other) {
    return other->type != Type::other && values_in(other->shape()) == 1 && variable.role_of(*other) == role;
  });
  return variable.dimension(role) || found == variable.attached().end() ? nullptr : *found;
}

}  // namespace tidewright::dataset::cf
