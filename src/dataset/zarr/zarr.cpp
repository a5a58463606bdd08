#include "dataset/zarr/zarr.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <boost/algorithm/string.hpp>
#include <nlohmann/json.hpp>
#include <set>

#include "base/arithmetic.hpp"
#include "base/schema.hpp"
#include "dataset/cf/variable.hpp"
#include "dataset/parallel.hpp"
#include "dataset/pieces/pieces.hpp"
#include "dataset/recent.hpp"
#include "dataset/references.hpp"
#include "dataset/zarr/pin.hpp"
#include "dataset/zarr/range.hpp"

namespace tidewright::dataset::zarr {
namespace {

constexpr std::uint64_t document_bytes_max = 64 * MiB, shards_bytes_max = 4 * MiB;
constexpr std::size_t arrays_max = 16'384, arrays_at_once = 256, threads_max = 16;

// Arrays that bear on what a wind means though no attribute names them. They are asked for by name if a store
// cannot be listed. They include the names of coefficients in cf/levels.cpp.
constexpr std::string_view telling_names =
    "mask_rho lon_rho lat_rho lon_psi lat_psi lon_u lat_u lon_v lat_v x_rho y_rho x_psi y_psi grid glamf "
    "gphif "
    "XG YG lat latitude nav_lon nav_lat geolon geolat geolon_c geolat_c TLONG TLAT ULONG ULAT XLONG XLAT "
    "rotated_pole rotated_latitude_longitude crs spatial_ref projection Lambert_Conformal "
    "polar_stereographic "
    "hyam hybm hyai hybi a b ap ak bk pk akm bkm a_bnds ap_bnds b_bnds vct_a vct_b "
    "P0 p0 ps PS sp aps PSFC lnsp angle COSALPHA XC YC mask_u mask_v ZNU ZNW altitude "
    "surface_pressure surface_air_pressure pres pressure air_pressure reftime reference_time init_time";

// These count even if the wind does not name them.
constexpr std::array usual_names{"time", "valid_time", "step", "forecast_period", "forecast_reference_time",
                                 "lon",  "longitude"};

bool is_telling(const std::string& name) {
  return boost::contains(fmt::format(" {} ", telling_names), " " + name + " ") ||
         std::ranges::count(usual_names, name) > 0;
}

// A name comes from the store's own metadata, and must not lead out of the store.
bool is_plain_name(const std::string& name) {
  return !name.empty() && name.size() < 256 && !name.starts_with('.') &&
         name.find_first_of(std::string_view("/\\?#%\0", 6)) == name.npos;
}

// A pattern for all that a folder holds. Each kind of store has its own way to make a sign plain.
std::string pattern_within(const std::string& folder) {
  const bool is_url = platform::is_url(folder);
  std::string pattern = folder.substr(0, is_url ? folder.find('/', folder.find("//") + 2) : 0);
  for (const char c : folder.substr(pattern.size())) {
    if (std::string_view("*?[]{}\\").find(c) == std::string_view::npos)
      pattern += c;
    else if (!is_url || platform::is_in_bucket(folder))
      pattern += {'\\', c};
    else
      pattern += fmt::format("%{:02X}", int{c});
  }
  return pattern + "/*";
}

struct Shard {
  std::optional<platform::Object> object;
  std::vector<std::array<std::uint64_t, 2>> index;  // each chunk's offset and size
};

class Store final : public Container {
 public:
  explicit Store(std::string path) : path_(std::move(path)) {}

  Result<> read_metadata(platform::Objects& objects, const field::File& file, const Purpose& purpose) {
    sighting_ = file.object.sighting;
    const auto root = find_document(objects, "zarr.json");
    TW_TRY(root);
    is_version_3_ = root->has_value();
    Result<> added;
    for (const std::string& name : purpose.variables)
      if (added) added = add_array(objects, name);
    // A mesh's array is named by the wind's documents, which may be away.
    for (const auto& [name, bytes] : file.pins)
      if (added && purpose.with_others && schema::decode<Pin>(bytes).value_or(Pin()).metadata_hash() != 0)
        added = add_array(objects, name);
    if (added && purpose.with_others) added = add_others(objects, purpose);
    if (added && purpose.with_attributes) added = add_attributes(objects);
    // A store that has been pinned had sound documents. One that is being put back is short for a while.
    if (!added && !file.pins.empty()) return unavailable(added.error().message);
    TW_TRY(added);
    if (file.pins.empty()) TW_TRY(confirm_absent(objects, absent_));
    if (file.pins.empty()) TW_TRY(check_unknown(purpose));
    absent_ = {};
    consolidated_ = {};
    for (const auto& [name, bytes] : file.pins) TW_TRY(hold_to_pin(name, bytes, purpose));
    return {};
  }

  Result<Bytes> pin(platform::Objects& objects, const Array& array, const Needed& records) const override {
    const Stored& stored = stored_[index_of(array)];
    Needed needed = records;
    if (const int d = needed.dimension; d >= 0)
      for (std::uint64_t* record : {&needed.first, &needed.last})
        *record /= array.piece[d] * stored.storage.object_chunks[d];
    return Pin::make(objects, grid_of(array), needed, stored.metadata_hash).map(schema::encode<Pin>);
  }

  Result<> read(Means means, const Array& array, std::span<const Selection> selections) const override {
    const auto locate = [&](const Shape& place) { return locate_chunk(means, array, place); };
    const Storage& storage = stored_[index_of(array)].storage;
    TW_TRY(read_pieces(means, array, storage.byte_order, locate, selections,
                       platform::is_url(path_) && !storage.sharded));
    return check_values(array, selections, path_);
  }

  std::optional<double> fill_of(const Array& array) const override {
    return stored_[index_of(array)].storage.fill;
  }

  Result<bool> is_written(Means means, const Array& array,
                          std::span<const Selection> selections) const override {
    return has_written_piece(
        array, [&](const Shape& place) { return locate_chunk(means, array, place); }, selections);
  }

  std::size_t memory_bytes() const override {
    std::size_t index_bytes = 0;
    for (const Array& array : arrays_)
      if (stored_[index_of(array)].storage.sharded)
        index_bytes += 16 * std::min(values_in(places_of(array)), shards_bytes_max);
    return Container::memory_bytes() + pin_bytes_ + std::min(index_bytes, shards_bytes_max);
  }

 private:
  struct Stored {
    Storage storage;
    std::uint64_t metadata_hash = 0;
    std::optional<Pin> pin;
  };

  // Those of the keys that are there. A store that may not be listed may deny what it lacks, and is believed
  // if its consolidated metadata agrees.
  Result<std::vector<std::string>> present_among(platform::Objects& objects,
                                                 const std::vector<std::string>& keys,
                                                 bool are_unconsolidated = false) const {
    std::vector<Result<std::optional<platform::Object>>> found(keys.size());
    std::atomic<bool> failed = false;
    const auto ask = [&](std::size_t k) {
      if (failed || (found[k] = objects.stat(path_ + "/" + keys[k]))) return;
      if (are_unconsolidated && platform::is_barred(found[k].error()))
        objects.allow_for(std::exchange(found[k], std::nullopt).error());
      else
        failed = true;
    };
    in_parallel(keys.size(), threads_max, ask, platform::is_url(path_) ? 4 : 256);
    std::vector<std::string> present;
    for (std::size_t k = 0; k < keys.size(); ++k) {
      TW_TRY(found[k]);
      if (*found[k]) present.push_back(keys[k]);
    }
    return present;
  }

  // While a store is away, all its keys seem absent. So they are asked about again once it is seen to be
  // there.
  Result<> confirm_absent(platform::Objects& objects, const std::vector<std::string>& keys) const {
    if (keys.empty()) return {};
    const Result<bool> is_there = is_store(objects, path_);
    TW_TRY(is_there);
    const auto present = present_among(objects, keys);
    TW_TRY(present);
    if (*is_there && present->empty()) return {};
    return unavailable(path_ + " was away for a moment, or is being written; submit again");
  }

  // A bucket that may not be listed denies what is absent, also by its web address. Its consolidated metadata
  // then says what is there.
  bool is_left_out(platform::Objects& objects, const std::string& key) {
    if (!std::exchange(has_sought_consolidated_, true)) {
      if (platform::is_in_bucket(path_)) {
        const auto listed = objects.glob(pattern_within(path_));
        if (listed || listed.error().kind != Error::Kind::bad_input) return false;
      }
      const auto text = read_document(objects, is_version_3_ ? "zarr.json" : ".zmetadata");
      if (!text || !*text) return false;
      std::ignore = interpreting(key, [&] {
        Json root = parse_json(**text);
        for (const auto& item : (is_version_3_ ? root["consolidated_metadata"] : root)["metadata"].items())
          consolidated_keys_.insert(item.key() + (is_version_3_ ? "/zarr.json" : ""));
      });
    }
    return !consolidated_keys_.empty() && key != ".zmetadata" && !(is_version_3_ && key == "zarr.json") &&
           !consolidated_keys_.contains(key);
  }

  Result<std::optional<platform::Object>> find_document(platform::Objects& objects, const std::string& key) {
    auto object = objects.stat(path_ + "/" + key);
    if (!object && platform::is_denial(object.error()) && is_left_out(objects, key)) {
      objects.allow_for(object.error());
      return std::nullopt;
    }
    if (object && !*object) absent_.push_back(key);
    return object;
  }

  Result<std::optional<std::string>> read_document(platform::Objects& objects, const std::string& key) {
    if (auto ahead = read_ahead_.extract(key)) return std::move(ahead.mapped());
    const auto object = find_document(objects, key);
    TW_TRY(object);
    if (!*object) return std::nullopt;
    if ((*object)->bytes > document_bytes_max) return damaged((*object)->path, "it is absurdly large");
    std::string text((*object)->bytes, '\0');
    if (!text.empty()) TW_TRY(objects.read(**object, 0, std::as_writable_bytes(std::span(text))));
    return text;
  }

  std::string key_of(const std::string& name) const {
    return name + (is_version_3_ ? "/zarr.json" : "/.zarray");
  }

  // Reads those arrays' short documents side by side. Any other is left to read_document().
  void read_ahead(platform::Objects& objects, std::span<const std::string> names) {
    std::vector<std::string> keys;
    for (const std::string& name : names) {
      keys.push_back(key_of(name));
      if (!is_version_3_) keys.push_back(name + "/.zattrs");
    }
    std::vector<std::string> texts(keys.size());
    const auto read = [&](std::size_t k) -> Result<> {
      const auto object = objects.stat(path_ + "/" + keys[k]);
      TW_TRY(object);
      std::string text(*object && (*object)->bytes <= 64 * KiB ? (*object)->bytes : 0, '\0');
      if (!text.empty()) TW_TRY(objects.read(**object, 0, std::as_writable_bytes(std::span(text))));
      texts[k] = std::move(text);
      return {};
    };
    const auto attempt = [&](std::size_t k) {
      return read(k).or_else([&](const Error& error) { objects.allow_for(error); });
    };
    std::ignore = try_in_parallel(keys.size(), threads_max, attempt, 2);
    read_ahead_.clear();
    for (std::size_t k = 0; k < keys.size(); ++k)
      if (!texts[k].empty()) read_ahead_[keys[k]] = std::move(texts[k]);
  }

  Result<> interpreting(const std::string& key, const auto& work) const {
    try {
      work();
      return {};
    } catch (const std::exception& error) {
      return damaged(path_ + "/" + key, error.what());
    }
  }

  void add(Metadata metadata, std::uint64_t hash) {
    if (!metadata.unknown.empty()) unknown_[metadata.array.name] = std::move(metadata.unknown);
    arrays_.push_back(std::move(metadata.array));
    stored_.push_back({std::move(metadata.storage), hash});
  }

  // Only those that are text, or one number.
  Result<> add_attributes(platform::Objects& objects) {
    const std::string key = is_version_3_ ? "zarr.json" : ".zattrs";
    const auto text = read_document(objects, key);
    TW_TRY(text);
    if (!*text && consolidated_.contains(key) && !consolidated_[key].empty()) return lost(key);
    return interpreting(key, [&] {
      const Json root = parse_json(text->value_or("{}"));
      const Json all = is_version_3_ ? root.value("attributes", Json::object()) : root;
      const Json copy = consolidated_.contains(key) ? consolidated_[key] : Json::object();
      bool agrees = copy.empty();
      for (const auto& item : copy.items()) agrees |= all.contains(item.key());
      if (!agrees) throw std::runtime_error("all that the consolidated metadata has of it has gone");
      for (const auto& [name, value] : all.items()) {
        if (value.is_string()) attributes_[name] = Attribute::of(value.get<std::string>());
        if (value.is_number()) attributes_[name] = {{}, {value.get<double>()}, Type::f64};
      }
    });
  }

  // From the array's own documents, if it exists.
  Result<> add_array(platform::Objects& objects, const std::string& name) {
    if (!is_plain_name(name) || !tried_.insert(name).second) return {};
    if (tried_.size() > 2 * arrays_max) return too_many_arrays();
    const std::string key = key_of(name);
    const auto text = read_document(objects, key);
    TW_TRY(text);
    if (!*text) return {};
    const auto more = is_version_3_ ? std::nullopt : read_document(objects, name + "/.zattrs");
    TW_TRY(more);
    Json attributes;
    TW_TRY(interpreting(name + "/.zattrs", [&] { attributes = parse_json(more->value_or("{}")); }));
    // What does not name the dimensions may be a server's excuse in JSON.
    if (!is_version_3_ && !attributes.contains("_ARRAY_DIMENSIONS")) without_attributes_.insert(name);
    const std::string both = **text + more->value_or("");
    const std::uint64_t hash = XXH3_64bits(both.data(), both.size());
    return interpreting(key, [&] {
      const Json array = parse_json(**text);
      if (is_version_3_ && array.at("node_type") == "group") return;
      if (is_version_3_) return add(read_version_3(name, array), hash);
      const std::string copy = name + "/.zattrs";
      if (without_attributes_.contains(name) && consolidated_.contains(copy) &&
          consolidated_[copy].contains("_ARRAY_DIMENSIONS"))
        return add_unreadable(name, "its .zattrs has gone, or holds something else; restore it", hash);
      add(read_version_2(name, array, attributes), hash);
    });
  }

  Metadata consolidated_copy(const std::string& name) const {
    const Json& array = consolidated_.at(key_of(name));
    return is_version_3_
               ? read_version_3(name, array)
               : read_version_2(name, array, consolidated_.value(name + "/.zattrs", Json::object()));
  }

  // It keeps what is known of its header, so that whatever would use it is refused.
  void add_unreadable(const std::string& name, const std::string& why, std::uint64_t hash = 0) {
    Metadata metadata = consolidated_.contains(key_of(name)) ? consolidated_copy(name) : Metadata{{name}};
    metadata.array.refusal = metadata.unknown = why;
    add(std::move(metadata), hash);
  }

  // What bears on the wind is found by its header, so without one it would be passed over.
  Result<> check_unknown(const Purpose& purpose) const {
    std::set<std::string> named;
    std::vector<std::string> pending = purpose.variables;
    for (const std::string& name : pending) {
      if (!unknown_.contains(name)) continue;
      for (const std::string& key : {key_of(name), name + "/.zattrs"})
        if (consolidated_.contains(key) && std::ranges::count(absent_, key) > 0) return lost(key);
      return {};  // it is refused itself
    }
    while (!pending.empty()) {
      const Array* array = find(pending.back());
      pending.pop_back();
      if (array && named.insert(array->name).second)
        std::ranges::move(names_in(*array), std::back_inserter(pending));
    }
    // The pressure at the ground tells nothing of a wind that has just its dimensions, and so no levels.
    const auto is_idle = [&](const std::string& name) {
      const Array* pressure = find(name);
      return boost::contains(" ps PS sp aps PSFC lnsp surface_pressure surface_air_pressure ",
                             " " + name + " ") &&
             pressure != nullptr && pressure->dimensions.size() > 1 &&
             !pressure->dimensions[0].name.empty() && std::ranges::all_of(arrays_, [&](const Array& other) {
               return other.dimensions.size() < 3 || other.dimensions == pressure->dimensions;
             });
    };
    for (const auto& [name, why] : unknown_)
      if (named.contains(name) || (is_telling(name) && !is_idle(name)))
        return bad_input(
            fmt::format("{}: variable \"{}\", which may bear on the wind: {}", path_, name, why));
    return {};
  }

  tl::unexpected<Error> lost(const std::string& key) const {
    return bad_input(fmt::format(
        "{} has lost its file {}; restore it, or if it has gone on purpose, consolidate the store again",
        path_, key));
  }

  tl::unexpected<Error> too_many_arrays() const {
    return bad_input(
        fmt::format("{} has over {} arrays; write the wind and its coordinates to a store of their own",
                    path_, arrays_max));
  }

  // Returns the names of the arrays that it has.
  Result<std::vector<std::string>> read_consolidated(platform::Objects& objects) {
    const std::string key = is_version_3_ ? "zarr.json" : ".zmetadata";
    const auto text = read_document(objects, key);
    TW_TRY(text);
    bool is_group = true, is_kerchunks = false;
    std::string why_not;
    std::vector<std::string> names;
    TW_TRY(interpreting(key, [&] {
      Json root = parse_json(text->value_or("{}"));
      is_group = !is_version_3_ || root.at("node_type") == "group";
      is_kerchunks = !is_version_3_ && root.contains("record_size");  // its references are in Parquet
      if (is_version_3_) why_not = unknown_extension(root);
      consolidated_ = std::move(is_version_3_ ? root["consolidated_metadata"]["metadata"] : root["metadata"]);
      for (const auto& [item, metadata] : consolidated_.items()) {
        const std::string name = item.substr(0, item.find('/'));
        if (is_plain_name(name) &&
            (is_version_3_ ? item == name && metadata.at("node_type") == "array" : item == key_of(name)))
          names.push_back(name);
      }
      if (!is_version_3_) return;
      for (const std::string& name : names) consolidated_[key_of(name)] = std::move(consolidated_[name]);
    }));
    if (is_kerchunks) return refusal_of_kerchunk(path_);
    if (!is_group) return bad_input(path_ + " is one array; name its group in [field] files");
    if (!why_not.empty()) return bad_input(path_ + ": " + why_not);
    if (names.size() > arrays_max) return too_many_arrays();
    return names;
  }

  // The consolidated copy of the metadata may be stale. It serves only for fields that are not asked for, of
  // which an archive has hundreds.
  Result<> add_others(platform::Objects& objects, const Purpose& purpose) {
    const Result<std::vector<std::string>> copied = read_consolidated(objects);
    TW_TRY(copied);
    TW_TRY(add_by_listing(objects, *copied));
    for (const char* usual : usual_names)
      if (!consolidated_.is_object() || consolidated_.contains(key_of(usual)))
        TW_TRY(add_array(objects, usual));
    for (std::size_t a = 0; a < arrays_.size(); ++a)
      for (const std::string& name : names_in(arrays_[a])) TW_TRY(add_array(objects, name));
    for (std::span rest(*copied); !rest.empty();) {
      const std::span some = rest.first(std::min(rest.size(), arrays_at_once));
      TW_TRY(add_consolidated(objects, some, purpose));
      rest = rest.subspan(some.size());
    }
    return {};
  }

  Result<> add_consolidated(platform::Objects& objects, std::span<const std::string> names,
                            const Purpose& purpose) {
    std::vector<std::string> first_hand;
    for (const std::string& name : names) {
      const Json& copy = consolidated_[key_of(name)];
      const bool is_field =
          copy.contains("shape") &&
          std::ranges::count_if(copy["shape"], [](const Json& size) { return size != 1; }) > 2;
      if (!tried_.contains(name) && (!is_field || is_telling(name) || purpose.variables.empty()))
        first_hand.push_back(name);
    }
    if (platform::is_url(path_)) read_ahead(objects, first_hand);
    for (const std::string& name : names) {
      if (std::ranges::count(first_hand, name) > 0) TW_TRY(add_bystander(objects, name));
      if (find(name) != nullptr) continue;
      TW_TRY(interpreting(is_version_3_ ? "zarr.json" : ".zmetadata", [&] {
        if (!tried_.contains(name)) return add(consolidated_copy(name), 0);
        add_unreadable(name,
                       "its metadata has gone, though the consolidated copy has it; restore it, or if it was "
                       "removed on purpose, consolidate the store again");
      }));
    }
    return {};
  }

  // One that is half written or barred does no harm, unless something needs it.
  Result<> add_bystander(platform::Objects& objects, const std::string& name) {
    const Result<> added = add_array(objects, name);
    if (added) return {};
    const Error& error = added.error();
    if (platform::is_barred(error))
      objects.allow_for(error);
    else if (error.kind == Error::Kind::unavailable)
      return added;
    return interpreting(key_of(name), [&] { add_unreadable(name, error.message); });
  }

  // Those that the consolidated copy lacks, if there is one: it may be older than they are.
  Result<> add_by_listing(platform::Objects& objects, const std::vector<std::string>& copied) {
    const bool is_web = platform::is_url(path_) && !platform::is_in_bucket(path_);
    const Result<platform::Globbed> found = objects.glob(pattern_within(path_));
    is_list_checked_ = false;
    // A web server need not have index pages, nor a folder let itself be listed.
    if (!found && (found.error().kind == Error::Kind::bad_input || platform::is_barred(found.error()))) {
      objects.allow_for(found.error());
      return add_by_asking(objects);
    }
    TW_TRY(found);
    if (found->paths.size() > arrays_max) return too_many_arrays();
    std::set<std::string> listed;
    for (const std::string& path : found->paths) listed.insert(path.substr(path.rfind('/') + 1));
    const auto is_consolidated = [&](const std::string& name) {
      return consolidated_.contains(key_of(name));
    };
    if (is_web && consolidated_.is_object() && std::ranges::none_of(listed, is_consolidated))
      return add_by_asking(objects);
    for (const std::string& name : listed) {
      if (name == "zarr.json" || is_consolidated(name)) continue;
      TW_TRY(consolidated_.is_object() ? add_bystander(objects, name) : add_array(objects, name));
      if (!is_telling(name) || std::ranges::count(absent_, key_of(name)) == 0) continue;
      const auto group = find_document(objects, name + "/.zgroup");
      TW_TRY(group);
      if (!*group) add_unreadable(name, "its metadata has gone; restore it, or remove the array's folder");
    }
    // A page that lacks what we have found is no index, whatever links it has.
    const auto is_listed = [&](const std::string& name) { return listed.contains(name); };
    const bool is_index = (!copied.empty() || !arrays_.empty()) && std::ranges::all_of(copied, is_listed) &&
                          std::ranges::all_of(arrays_, is_listed, &Array::name);
    is_list_checked_ = !is_web || is_index;
    return is_list_checked_ ? Result<>() : add_by_asking(objects);
  }

  Result<> add_by_asking(platform::Objects& objects) {
    is_listed_ = consolidated_.is_object();
    std::vector<std::string> keys;
    boost::split(keys, telling_names, boost::is_any_of(" "));
    if (consolidated_.is_object()) keys.insert(keys.end(), usual_names.begin(), usual_names.end());
    for (std::string& key : keys) key = key_of(key);
    std::erase_if(keys, [&](const std::string& key) { return consolidated_.contains(key); });
    const auto present = present_among(objects, keys, consolidated_.is_object());
    TW_TRY(present);
    for (const std::string& key : keys) {
      if (std::ranges::count(*present, key) > 0)
        TW_TRY(add_array(objects, key.substr(0, key.find('/'))));
      else if (!consolidated_.is_object())
        absent_.push_back(key);
    }
    return {};
  }

  static std::vector<std::string> names_in(const Array& array) {
    std::string text;
    for (const char* attribute : {"coordinates", "bounds", "grid_mapping", "formula_terms"})
      text += array.text(attribute) + " ";
    std::vector<std::string> names;
    boost::split(names, text, boost::is_any_of(" \t\n,:"));
    for (const Dimension& dimension : array.dimensions) names.push_back(dimension.name);
    return names;
  }

  Result<> hold_to_pin(const std::string& name, const Bytes& bytes, const Purpose& purpose) {
    if (std::ranges::count(purpose.variables, name) == 0 && !purpose.with_others) return {};
    Result<Pin> pin = schema::decode<Pin>(bytes);
    TW_TRY(pin);
    const Array* array = find(name);
    if (array == nullptr)
      return unavailable(fmt::format("{}/{} cannot be read: its metadata has gone", path_, name));
    Stored& stored = stored_[index_of(*array)];
    // An array that is known only from the consolidated copy has no hash.
    const bool differs = pin->metadata_hash() != stored.metadata_hash && pin->metadata_hash() != 0;
    if (differs && without_attributes_.contains(name))
      return unavailable(fmt::format("{}/{} cannot be read: its attributes have gone", path_, name));
    if (differs)
      return failure(
          fmt::format("{}/{} has changed since the job was submitted (its metadata differs); submit again "
                      "once it is final",
                      path_, name));
    pin_bytes_ += bytes.size() + pin->cache_bytes();
    stored.pin = std::move(*pin);
    return {};
  }

  ObjectGrid grid_of(const Array& array) const {
    ObjectGrid grid{path_ + "/" + array.name, stored_[index_of(array)].storage, places_of(array)};
    for (std::size_t d = 0; d < grid.places.size(); ++d)
      grid.places[d] = divide_up(grid.places[d], grid.storage.object_chunks[d]);
    return grid;
  }

  Result<Shard> open_object(Means means, const Array& array, const Shape& place) const {
    const auto& [storage, hash, pin] = stored_[index_of(array)];
    const ObjectGrid grid = grid_of(array);
    const auto object = pin ? pin->find(means.objects, grid, place) : means.objects.stat(grid.path_of(place));
    TW_TRY(object);
    if (!pin && !*object) TW_TRY(confirm_absent(means.objects, {array.name + "/" + storage.key_of(place)}));
    Shard shard{*object};
    if (shard.object) shard.object->sighting = sighting_;
    if (!shard.object || !storage.sharded) return shard;

    shard.index.resize(values_in(storage.object_chunks));
    const std::span index = std::as_writable_bytes(std::span(shard.index));
    Bytes encoded(index.size() + 4 * storage.index_codecs.size());
    if (encoded.size() > shard.object->bytes)
      return damaged(shard.object->path, "it is too short for its index");
    TW_TRY(means.objects.read(*shard.object,
                              storage.index_at_start ? 0 : shard.object->bytes - encoded.size(), encoded));
    Scratch room;
    const Result<ByteView> decoded =
        decode(storage.index_codecs, encoded, index.size(), 8, means.pages, room);
    if (!decoded) return damaged(shard.object->path, "its index " + decoded.error().message);
    std::ranges::copy(*decoded, index.begin());
    return shard;
  }

  Result<Piece> locate_chunk(Means means, const Array& array, const Shape& place) const {
    const Storage& storage = stored_[index_of(array)].storage;
    Shape outer = place, inner = place;
    for (std::size_t d = 0; d < place.size(); ++d)
      outer[d] /= storage.object_chunks[d], inner[d] %= storage.object_chunks[d];
    const auto open = [&] {
      return open_object(means, array, outer).map([](Shard s) {
        return std::make_shared<const Shard>(std::move(s));
      });
    };
    const auto bytes_of = [](const Shard& shard) { return 512 + std::span(shard.index).size_bytes(); };
    const auto shard = storage.sharded ? shards_.get({index_of(array), outer}, open, bytes_of) : open();
    TW_TRY(shard);

    constexpr std::array<std::uint64_t, 2> absent{UINT64_MAX, UINT64_MAX};
    std::array<std::uint64_t, 2> range = absent;
    const auto& [object, index] = **shard;
    if (object && !storage.sharded) range = {0, object->bytes};
    if (object && storage.sharded)
      range = index[number_of(storage.in_metadata_order(inner),
                              storage.in_metadata_order(storage.object_chunks))];
    if (range != absent) return Piece{*object, range[0], range[1], storage.codecs};
    if (storage.fill) return Piece{.fill = storage.fill};
    // xarray gives the first snapshot the time 0, as an integer with no fill value, and writes no chunk of
    // zeros.
    const bool is_first_time = place == Shape{0} && array.piece[0] == 1 &&
                               cf::has_any_of(array.text("units"), {"days", "hours", "minutes", "seconds"});
    if (!is_real(array.type) && (values_in(array.shape()) == 1 || is_first_time)) return Piece{.fill = 0};
    return failure(grid_of(array).path_of(outer) +
                   " is missing, and its array has no fill value; fetch it again, or if it was left out for "
                   "being all zeros, write the store with write_empty_chunks=True");
  }

  const std::string path_;
  std::optional<platform::Sighting> sighting_;  // the store's, which holds for its chunks
  bool is_version_3_ = false, has_sought_consolidated_ = false;
  std::set<std::string> tried_, without_attributes_, consolidated_keys_;
  std::vector<std::string> absent_;  // the documents that were not found, while the store is being opened
  Json consolidated_;                // likewise only until then, by the keys of the documents that it copies
  std::map<std::string, std::string> read_ahead_;  // by key
  std::map<std::string, std::string> unknown_;     // Metadata::unknown, by name
  std::vector<Stored> stored_;
  std::size_t pin_bytes_ = 0;
  mutable Recent<std::pair<std::size_t, Shape>, Shard> shards_{shards_bytes_max};
};

}  // namespace

Result<bool> is_store(platform::Objects& objects, const std::string& path) {
  std::vector<Error> errors;
  for (const char* key : {"/zarr.json", "/.zgroup", "/.zmetadata"}) {
    const auto object = objects.stat(path + key);
    if (object && *object) {
      for (const Error& denial : errors) objects.allow_for(denial);
      return true;
    }
    if (!object) errors.push_back(object.error());
    if (!object && !platform::is_denial(object.error())) break;
  }
  if (errors.empty()) return false;
  return tl::unexpected(errors.back());
}

OpenContainer open(platform::Objects& objects, const field::File& file, const Purpose& purpose) {
  const auto store = std::make_shared<Store>(file.object.path);
  TW_TRY(store->read_metadata(objects, file, purpose));
  return store;
}

}  // namespace tidewright::dataset::zarr
