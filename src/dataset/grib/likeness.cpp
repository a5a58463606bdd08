#include "dataset/grib/likeness.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <xxhash.h>

#include <bit>
#include <boost/algorithm/string.hpp>
#include <set>

#include "base/wire.hpp"

namespace tidewright::dataset::grib {
namespace {

// A smaller job is scanned whole in seconds, and so is refused at once if any message is wrong.
constexpr std::size_t files_min = 256, messages_min = 50'000;
constexpr std::size_t rolls_bytes_max = 2 * MiB, models_bytes_max = 64 * MiB, models_of_a_kind_max = 8;
constexpr std::size_t fields_per_witness_min = 4;

std::uint64_t hash_of(std::uint64_t seed, std::string_view text) {
  return XXH3_64bits_withSeed(text.data(), text.size(), seed);
}

// Of what a field is, whatever its time and member.
std::uint64_t essence_of(const Field& field, const Label& label) {
  const std::array<std::uint64_t, 4> numbers{std::bit_cast<std::uint64_t>(label.level), field.grid_hash,
                                             label.coefficients_hash,
                                             static_cast<std::uint64_t>(label.dated)};
  std::uint64_t hash = XXH3_64bits(&numbers, sizeof numbers);
  for (const std::string* text :
       {&label.name, &label.level_kind, &label.units, &label.centre, &label.statistic.key})
    hash = hash_of(hash, *text);
  return hash;
}

// A field's time, period and member, as bits, since some may be NaN.
using Occasion = std::array<std::uint64_t, 6>;

Occasion occasion_of(const Field& field, const Label& label) {
  const auto bits = [](double value) {
    return std::bit_cast<std::uint64_t>(std::isnan(value) ? NAN : value);
  };
  return {bits(field.reference_time),     bits(label.step),        bits(label.mean_s), bits(label.sum_s),
          bits(label.member.value_or(0)), label.member.has_value()};
}

// Of the words that differ, and of what they have become.
std::uint64_t change_between(const Index::Line& from, const Index::Line& to) {
  std::uint64_t hash = to.words.size() - from.words.size();
  for (std::size_t w = 0; w < std::min(from.words.size(), to.words.size()); ++w)
    if (from.words[w] != to.words[w]) hash = hash_of(hash_of(hash, from.words[w]), to.words[w]);
  return hash;
}

struct Labelled {
  Field field;
  Label label;
};

}  // namespace

std::optional<Roll> Roll::like_that_of(const field::File& file) {
  if (file.pins.empty()) return std::nullopt;
  std::vector<std::string> variables;
  return Roll(boost::split(variables, file.pins.begin()->first, boost::is_any_of("\n")));
}

std::uint32_t Roll::sum_in(const field::File& file, std::uint32_t variable) {
  const std::size_t at = variable * sizeof(std::uint32_t);
  if (file.pins.empty() || file.pins.begin()->second.size() < at + sizeof(std::uint32_t)) return 0;
  return load<std::uint32_t>(&file.pins.begin()->second[at]);
}

void Roll::add(const Field& field, const Label& label) {
  for (std::size_t v = 0; v < variables_.size(); ++v) {
    if (!is_of(label, {&variables_[v], 1})) continue;
    const Occasion occasion = occasion_of(field, label);
    sums_[v] += static_cast<std::uint32_t>(
        XXH3_64bits_withSeed(&occasion, sizeof occasion, essence_of(field, label)));
  }
}

void Roll::keep_in(field::File& file) const {
  const ByteView sums = std::as_bytes(std::span(sums_));
  file.pins = {{fmt::format("{}", fmt::join(variables_, "\n")), Bytes(sums.begin(), sums.end())}};
}

Result<> Roll::check_against(const field::File& file) const {
  for (std::uint32_t v = 0; v < variables_.size(); ++v) {
    // Whoever wants a variable that this machine's tables do not know says so.
    if (sums_[v] == 0 || sums_[v] == sum_in(file, v)) continue;
    return failure(fmt::format(
        R"({}: variable "{}": its messages are not like those of the other files, though its index or its size )"
        "said so; submit again with [field] scan_all = true, which will name any fault",
        file.object.path, variables_[v]));
  }
  return {};
}

struct Likeness::Model {
  struct Entry : Labelled {
    std::uint64_t offset = 0, essence = 0;
    std::optional<std::size_t> group;  // of the fields for which one message stands
    bool is_flat = false;              // wanted, and of a single level
    std::size_t line = 0;              // of the index, if there is one
  };

  std::vector<Entry> entries;  // in the order of the file. None, if it is no use
  std::size_t groups = 0;
  bool has_wanted_fields = false;
  std::optional<Index> index;

  // False unless the index lists just the file's fields.
  bool find_lines() {
    if (index->lines().size() != entries.size()) return false;
    for (std::size_t n = 0; n < entries.size(); ++n) {
      const Index::Line& line = index->lines()[n];
      const std::span at = std::ranges::equal_range(entries, line.offset, {}, &Entry::offset);
      if (line.place >= at.size()) return false;
      at[line.place].line = n;
    }
    return true;
  }

  std::size_t memory_bytes() const {
    std::size_t bytes = 256 + (index ? index->memory_bytes() : 0);
    for (const Entry& entry : entries) bytes += sizeof entry + 128 + entry.field.header.size();
    return bytes;
  }
};

// That a file is like a model.
class Likeness::Presumption {
 public:
  // There is an index just if the model has one.
  Presumption(const Model& model, const std::optional<Index>& index) : model_(model), index_(index) {}

  // It reads the witnesses: the messages that stand for the others.
  bool holds_for(platform::Objects& objects, const platform::Object& file) {
    if (model_.entries.empty() || (index_ && index_->lines().size() != model_.entries.size()) ||
        !choose_witnesses())
      return false;
    std::vector<std::uint64_t> offsets;
    for (std::size_t e = 0; e < model_.entries.size(); ++e) offsets.push_back(offset_of(e));
    std::ranges::sort(offsets);
    if (offsets.front() != model_.entries.front().offset) return false;
    std::map<std::uint64_t, std::vector<Labelled>> messages{{offsets.back(), {}}};
    for (const auto& [e, found] : witnesses_) messages.try_emplace(offset_of(e));
    if (messages.size() * fields_per_witness_min > model_.entries.size()) return false;

    for (auto& [offset, fields] : messages) {
      const Result<std::uint64_t> next =
          label_message(objects, file, offset, [&fields = fields](Field field, const Label& label) {
            fields.push_back({std::move(field), label});
            return Result<>();
          });
      const auto listed = std::ranges::upper_bound(offsets, offset);
      if (fields.empty() || next != (listed == offsets.end() ? file.bytes : *listed)) return false;
    }
    for (auto& [e, found] : witnesses_) {
      const std::vector<Labelled>& fields = messages.at(offset_of(e));
      const auto same = std::ranges::find(fields, model_.entries[e].essence, [](const Labelled& each) {
        return essence_of(each.field, each.label);
      });
      if (same == fields.end()) return false;
      found = *same;
    }
    return std::ranges::all_of(witnesses_, [&](const auto& each) {
      const Labelled &own = each.second, &leader = witnesses_.at(leaders_[*model_.entries[each.first].group]);
      return occasion_of(own.field, own.label) == occasion_of(leader.field, leader.label);
    });
  }

  // Fields of no group keep the model's times and members.
  Result<> give(const TakeLabelled& take) const {
    for (std::size_t e = 0; e < model_.entries.size(); ++e) {
      const Model::Entry& entry = model_.entries[e];
      if (const auto read = witnesses_.find(e); read != witnesses_.end()) {
        TW_TRY(take(read->second.field, read->second.label));
        continue;
      }
      Labelled presumed = entry;
      if (entry.group) {
        const auto& [field, label] = witnesses_.at(leaders_[*entry.group]);
        presumed.field.reference_time = field.reference_time;
        presumed.label.step = label.step;
        presumed.label.mean_s = label.mean_s;
        presumed.label.sum_s = label.sum_s;
        presumed.label.member = label.member;
      }
      TW_TRY(take(std::move(presumed.field), presumed.label));
    }
    return {};
  }

 private:
  std::uint64_t offset_of(std::size_t e) const {
    return index_ ? index_->lines()[model_.entries[e].line].offset : model_.entries[e].offset;
  }
  std::uint64_t change_of(std::size_t e) const {
    const std::size_t line = model_.entries[e].line;
    return index_ ? change_between(model_.index->lines()[line], index_->lines()[line]) : 0;
  }

  // The last field of a group leads it, since the file's last message is read anyway. False if the lines of a
  // group have not all changed alike.
  bool choose_witnesses() {
    std::vector<std::optional<std::uint64_t>> changes(model_.groups);
    leaders_.resize(model_.groups);
    for (std::size_t e = 0; e < model_.entries.size(); ++e) {
      const Model::Entry& entry = model_.entries[e];
      if (!entry.group) continue;
      const std::uint64_t change = change_of(e);
      const std::optional<std::uint64_t> earlier = std::exchange(changes[*entry.group], change);
      if (earlier && *earlier != change) return false;
      if (!earlier || offset_of(e) > offset_of(leaders_[*entry.group])) leaders_[*entry.group] = e;
      if (entry.is_flat) witnesses_.try_emplace(e);
    }
    for (const std::size_t leader : leaders_) witnesses_.try_emplace(leader);
    return true;
  }

  const Model& model_;
  const std::optional<Index>& index_;
  std::vector<std::size_t> leaders_;           // by group
  std::map<std::size_t, Labelled> witnesses_;  // by the model's entry
};

std::shared_ptr<Likeness> Likeness::for_job(platform::Objects& objects, const Request& request,
                                            std::vector<std::string> variables, std::size_t files) {
  if (request.format != field::Format::grib || request.scans_all || request.pins_bytes || files < files_min ||
      files * variables.size() * sizeof(std::uint32_t) > rolls_bytes_max)
    return nullptr;
  return std::make_shared<Likeness>(objects, std::move(variables), files);
}

Likeness::Likeness(platform::Objects& objects, std::vector<std::string> variables, std::size_t files)
    : variables_(std::move(variables)), files_(files), indexes_(objects), models_(models_bytes_max) {}

bool Likeness::is_wanted(const Label& label) const { return variables_.empty() || is_of(label, variables_); }

bool Likeness::is_worth_it(std::size_t fields) const {
  return fields >= 2 * fields_per_witness_min && fields * files_ >= messages_min;
}

Result<> Likeness::label_all(platform::Objects& objects, const platform::Object& file,
                             const TakeLabelled& take) {
  std::optional<Index> index;
  const auto scan_only = [&]() -> Result<> {
    std::size_t fields = 0;
    TW_TRY(grib::label_all(
        objects, file,
        [&](Field field, const Label& label) {
          ++fields;
          return take(std::move(field), label);
        },
        [&] { return offsets_in(index); }));
    if (is_worth_it(fields)) has_worthy_file_ = true;
    return Result<>();
  };
  if (has_scanned_ && !has_worthy_file_) return scan_only();
  index = indexes_.index_of(file.path);
  for (std::uint64_t n = 0; n < models_of_a_kind_max; ++n) {
    bool is_own = false;
    // The other files of its kind wait for it.
    const auto model = models_.get(
        {index.has_value(), index ? index->hash_of_letters() : file.bytes, n},
        [&] {
          is_own = true;
          return scan_model(objects, file, std::move(index), take);
        },
        std::mem_fn(&Model::memory_bytes));
    if (is_own) return model.map([](const auto&) {});
    if (!model || !has_worthy_file_) break;
    Presumption presumption(**model, index);
    if (!presumption.holds_for(objects, file)) continue;
    // No node opens a file that has nothing of the job's, so none would find out if it had.
    if (!(*model)->has_wanted_fields) break;
    return presumption.give(take);
  }
  return scan_only();
}

Result<std::shared_ptr<const Likeness::Model>> Likeness::scan_model(platform::Objects& objects,
                                                                    const platform::Object& file,
                                                                    std::optional<Index> index,
                                                                    const TakeLabelled& take) {
  const auto model = std::make_shared<Model>(Model{.index = std::move(index)});
  std::map<std::tuple<Occasion, std::string, std::string>, std::size_t> groups;
  std::map<std::string, std::set<double>> levels;  // by name
  std::set<std::tuple<std::string, std::uint64_t, std::uint64_t>> grids;
  const auto add = [&](Field field, const Label& label) {
    Model::Entry entry{{{.grid_hash = field.grid_hash, .reference_time = field.reference_time}, label},
                       field.ranges.front().offset,
                       essence_of(field, label)};
    if (grids.emplace(label.name, field.grid_hash, label.coefficients_hash).second)
      entry.field.header = field.header;
    // A size says nothing of the parameters, so without an index each has a witness, wanted or not.
    if (is_wanted(label) || !model->index) {
      const std::tuple group{occasion_of(field, label), label.statistic.key, model->index ? "" : label.name};
      entry.group = groups.try_emplace(group, groups.size()).first->second;
    }
    if (is_wanted(label)) levels[label.name].insert(label.level);
    model->entries.push_back(std::move(entry));
    return take(std::move(field), label);
  };
  TW_TRY(grib::label_all(objects, file, add, [&] { return offsets_in(model->index); }));
  model->groups = groups.size();
  model->has_wanted_fields = !levels.empty();
  for (Model::Entry& entry : model->entries)
    entry.is_flat = is_wanted(entry.label) && !variables_.empty() && levels.at(entry.label.name).size() == 1;
  const bool is_worthy = is_worth_it(model->entries.size());
  if (is_worthy) has_worthy_file_ = true;
  has_scanned_ = true;
  if (!is_worthy || (model->index && !model->find_lines())) *model = {};
  return model;
}

}  // namespace tidewright::dataset::grib
