// Answers the Python package's questions about arrays that are in memory, so that it needs no copy of a rule.
// The question is a JSON file, and both ends of the exchange are always of one version.
#include <fmt/format.h>

#include <cmath>
#include <fstream>
#include <nlohmann/json.hpp>

#include "cli/arguments.hpp"
#include "cli/commands.hpp"
#include "dataset/cf/ground.hpp"
#include "dataset/cf/packing.hpp"
#include "dataset/wind_choice.hpp"
#include "field/calendar.hpp"
#include "job/job_file.hpp"
#include "job/written_dates.hpp"
#include "platform/real/objects/objects.hpp"

namespace tidewright::cli {
namespace {

using dataset::Array;
using dataset::Attribute;
using dataset::Type;
using nlohmann::json;

// As NumPy names them.
Type type_of(const json& name) {
  static const std::map<std::string, Type> types = {
      {"i1", Type::i8},  {"u1", Type::u8},  {"i2", Type::i16}, {"u2", Type::u16}, {"i4", Type::i32},
      {"u4", Type::u32}, {"i8", Type::i64}, {"u8", Type::u64}, {"f4", Type::f32}, {"f8", Type::f64}};
  const auto found = types.find(name);
  return found == types.end() ? Type::other : found->second;
}

// JSON has no NaN, so numbers come as text.
double number_of(const json& text) { return std::strtod(text.get<std::string>().c_str(), nullptr); }

std::map<std::string, Attribute> attributes_of(const json& holder) {
  std::map<std::string, Attribute> all;
  for (const auto& [name, value] : holder.at("attributes").items()) {
    Attribute& attribute = all[name] = Attribute::of(value.is_string() ? value.get<std::string>() : "");
    if (value.is_string()) continue;
    attribute.type = type_of(value.at("type"));
    for (const json& number : value.at("numbers")) attribute.numbers.push_back(number_of(number));
  }
  return all;
}

Array array_of(const json& given) {
  Array array{
      .name = given.value("name", ""), .type = type_of(given.at("type")), .attributes = attributes_of(given)};
  for (const json& along : given.value("dimensions", json::array()))
    array.dimensions.push_back({along.at(0), along.at(1)});
  if (given.contains("fill_value")) array.note_stored_fill(number_of(given.at("fill_value")));
  return array;
}

class Headers final : public dataset::Container {
 public:
  explicit Headers(const json& given) {
    attributes_ = attributes_of(given);
    for (const json& array : given.at("arrays")) arrays_.push_back(array_of(array));
  }

  Result<> read(dataset::Means, const Array& array, std::span<const dataset::Selection>) const override {
    return bad_input(fmt::format("only the header of \"{}\" was given", array.name));
  }
};

Result<json> variables_to_read(const json& question) {
  dataset::Request request{.wind = question.at("wind"), .units = question.at("units")};
  if (question.contains("healpix_order")) request.is_healpix_nested = question["healpix_order"] == "nested";
  const auto objects = platform::make_objects();
  dataset::Pages pages;
  dataset::Listing listing;
  json grounds = json::array();
  for (const json& member : question.at("members")) {
    const Headers headers(member);
    listing.add(dataset::list_variables({*objects, pages}, headers, request));
    const std::vector<std::string> names = dataset::cf::find_surface_pressures(headers);
    grounds.push_back(json::array({names.empty() ? "" : names[0]}));  // a job with several must name one
    for (const Array& array : headers.arrays())
      for (const dataset::cf::Recognised& producer : dataset::cf::producers_of(headers, array))
        if (producer->heights.include(array.name)) grounds.back().push_back(array.name);
  }
  json answer = {{"wind", request.wind}, {"verticals", grounds}};
  if (!request.wind.empty()) return answer;
  const Result<dataset::WindChoice> choice = dataset::choose_wind(listing, question.at("scalars"));
  TW_TRY(choice);
  answer["wind"] = choice->names;
  return answer;
}

// Null if its attributes make no sense. An infinite bound is null too.
json packing_of(const json& question) {
  const Result<dataset::cf::Packing> packing = dataset::cf::Packing::of(array_of(question));
  if (!packing) return nullptr;
  return {{"marks", packing->marks()}, {"limits", packing->limits()}};
}

// For each text, a number that puts it in order, and the date as a job file takes it. Null if it is no date.
// The field's calendar is not known yet, so it takes the first that has all their days.
json dates_in(const json& texts) {
  using enum field::Calendar;
  json answer;
  for (const field::Calendar calendar : {proleptic_gregorian, all_leap, days_360}) {
    answer = json::array();
    bool has_all = true;
    for (const json& given : texts) {
      const std::string text = job::in_iso_order(given.get<std::string>());
      const std::optional<field::Date> date = field::parse_date(text);
      const std::optional<double> seconds = date ? field::seconds_since_1970(*date, calendar) : std::nullopt;
      has_all &= !date || seconds;
      answer.push_back(seconds ? json::array({*seconds, text}) : json());
    }
    if (has_all) break;
  }
  return answer;
}

Result<> answer(const std::string& topic, const std::string& path) {
  try {
    const json question = json::parse(std::ifstream(path));
    const Result<json> found = topic == "keys"      ? Result<json>(json(job::field_keys()))
                               : topic == "dates"   ? Result<json>(dates_in(question))
                               : topic == "packing" ? Result<json>(packing_of(question))
                                                    : variables_to_read(question);
    TW_TRY(found);
    fmt::print("{}\n", found->dump(-1, ' ', true, json::error_handler_t::replace));
    return {};
  } catch (const json::exception& error) {
    return bad_input(fmt::format("{}: {}; use the Python package of this version", path, error.what()));
  }
}

}  // namespace

void add_headers(CLI::App& app, Action& action) {
  const auto topic = std::make_shared<std::string>(), path = std::make_shared<std::string>();
  CLI::App& command = *app.add_subcommand("headers")->group("");
  command.add_option("topic", *topic)
      ->required()
      ->check(CLI::IsMember({"keys", "dates", "packing", "variables"}));
  command.add_option("question", *path)->required();
  when_chosen(command, action, [=] { return answer(*topic, *path); });
}

}  // namespace tidewright::cli
