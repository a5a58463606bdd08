#include "dataset/zarr/catalog.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <boost/algorithm/string.hpp>
#include <nlohmann/json.hpp>

#include "base/schema.hpp"
#include "dataset/references.hpp"
#include "dataset/zarr/documents.hpp"
#include "dataset/zarr/pin.hpp"

namespace tidewright::dataset::zarr {
namespace {

constexpr std::size_t arrays_max = 16'384, arrays_at_once = 256;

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

class CatalogReader {
 public:
  CatalogReader(platform::Objects& objects, const std::string& path)
      : objects_(objects), path_(path), documents_(objects, path) {}

  Result<Catalog> read(const field::File& file, const Purpose& purpose) && {
    TW_TRY(documents_.find_version());
    Result<> added;
    for (const std::string& name : purpose.variables)
      if (added) added = add_array(name);
    // A mesh's array is named by the wind's documents, which may be away.
    for (const auto& [name, bytes] : file.pins)
      if (added && purpose.with_others && schema::decode<Pin>(bytes).value_or(Pin()).metadata_hash() != 0)
        added = add_array(name);
    if (added && purpose.with_others) added = add_others(purpose);
    if (added && purpose.with_attributes) added = add_attributes();
    // A store that has been pinned had sound documents. One that is being put back is short for a while.
    if (!added && !file.pins.empty()) return unavailable(added.error().message);
    TW_TRY(added);
    if (file.pins.empty()) TW_TRY(confirm_absent(objects_, path_, documents_.absent()));
    if (file.pins.empty()) TW_TRY(check_unknown(purpose));
    return std::move(catalog_);
  }

 private:
  const Array* find(const std::string& name) const {
    const auto found = std::ranges::find(catalog_.arrays, name, &Array::name);
    return found == catalog_.arrays.end() ? nullptr : &*found;
  }

  void add(Metadata metadata, std::uint64_t hash) {
    if (!metadata.unknown.empty()) unknown_[metadata.array.name] = std::move(metadata.unknown);
    catalog_.arrays.push_back(std::move(metadata.array));
    catalog_.entries.push_back({std::move(metadata.storage), hash});
  }

  // Only those that are text, or one number.
  Result<> add_attributes() {
    const std::string key = documents_.is_version_3() ? "zarr.json" : ".zattrs";
    const auto text = documents_.read(key);
    TW_TRY(text);
    if (!*text && consolidated_.contains(key) && !consolidated_[key].empty()) return lost(key);
    return documents_.interpreting(key, [&] {
      const Json root = parse_json(text->value_or("{}"));
      const Json all = documents_.is_version_3() ? root.value("attributes", Json::object()) : root;
      const Json copy = consolidated_.contains(key) ? consolidated_[key] : Json::object();
      bool agrees = copy.empty();
      for (const auto& item : copy.items()) agrees |= all.contains(item.key());
      if (!agrees) throw std::runtime_error("all that the consolidated metadata has of it has gone");
      for (const auto& [name, value] : all.items()) {
        if (value.is_string()) catalog_.attributes[name] = Attribute::of(value.get<std::string>());
        if (value.is_number()) catalog_.attributes[name] = {{}, {value.get<double>()}, Type::f64};
      }
    });
  }

  // From the array's own documents, if it exists.
  Result<> add_array(const std::string& name) {
    if (!is_plain_name(name) || !tried_.insert(name).second) return {};
    if (tried_.size() > 2 * arrays_max) return too_many_arrays();
    const std::string key = documents_.key_of(name);
    const auto text = documents_.read(key);
    TW_TRY(text);
    if (!*text) return {};
    const auto more = documents_.is_version_3() ? std::nullopt : documents_.read(name + "/.zattrs");
    TW_TRY(more);
    Json attributes;
    TW_TRY(
        documents_.interpreting(name + "/.zattrs", [&] { attributes = parse_json(more->value_or("{}")); }));
    // What does not name the dimensions may be a server's excuse in JSON.
    if (!documents_.is_version_3() && !attributes.contains("_ARRAY_DIMENSIONS"))
      catalog_.without_attributes.insert(name);
    const std::string both = **text + more->value_or("");
    const std::uint64_t hash = XXH3_64bits(both.data(), both.size());
    return documents_.interpreting(key, [&] {
      const Json array = parse_json(**text);
      if (documents_.is_version_3() && array.at("node_type") == "group") return;
      if (documents_.is_version_3()) return add(read_version_3(name, array), hash);
      const std::string copy = name + "/.zattrs";
      if (catalog_.without_attributes.contains(name) && consolidated_.contains(copy) &&
          consolidated_[copy].contains("_ARRAY_DIMENSIONS"))
        return add_unreadable(name, "its .zattrs has gone, or holds something else; restore it", hash);
      add(read_version_2(name, array, attributes), hash);
    });
  }

  Metadata consolidated_copy(const std::string& name) const {
    const Json& array = consolidated_.at(documents_.key_of(name));
    return documents_.is_version_3()
               ? read_version_3(name, array)
               : read_version_2(name, array, consolidated_.value(name + "/.zattrs", Json::object()));
  }

  // It keeps what is known of its header, so that whatever would use it is refused.
  void add_unreadable(const std::string& name, const std::string& why, std::uint64_t hash = 0) {
    Metadata metadata =
        consolidated_.contains(documents_.key_of(name)) ? consolidated_copy(name) : Metadata{{name}};
    metadata.array.refusal = metadata.unknown = why;
    add(std::move(metadata), hash);
  }

  // What bears on the wind is found by its header, so without one it would be passed over.
  Result<> check_unknown(const Purpose& purpose) const {
    std::set<std::string> named;
    std::vector<std::string> pending = purpose.variables;
    for (const std::string& name : pending) {
      if (!unknown_.contains(name)) continue;
      for (const std::string& key : {documents_.key_of(name), name + "/.zattrs"})
        if (consolidated_.contains(key) && std::ranges::count(documents_.absent(), key) > 0) return lost(key);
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
             !pressure->dimensions[0].name.empty() &&
             std::ranges::all_of(catalog_.arrays, [&](const Array& other) {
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
  Result<std::vector<std::string>> read_consolidated() {
    const std::string key = documents_.is_version_3() ? "zarr.json" : ".zmetadata";
    const auto text = documents_.read(key);
    TW_TRY(text);
    bool is_group = true, is_kerchunks = false;
    std::string why_not;
    std::vector<std::string> names;
    TW_TRY(documents_.interpreting(key, [&] {
      Json root = parse_json(text->value_or("{}"));
      is_group = !documents_.is_version_3() || root.at("node_type") == "group";
      is_kerchunks =
          !documents_.is_version_3() && root.contains("record_size");  // its references are in Parquet
      if (documents_.is_version_3()) why_not = unknown_extension(root);
      consolidated_ =
          std::move(documents_.is_version_3() ? root["consolidated_metadata"]["metadata"] : root["metadata"]);
      for (const auto& [item, metadata] : consolidated_.items()) {
        const std::string name = item.substr(0, item.find('/'));
        if (is_plain_name(name) &&
            (documents_.is_version_3() ? item == name && metadata.at("node_type") == "array"
                                       : item == documents_.key_of(name)))
          names.push_back(name);
      }
      if (!documents_.is_version_3()) return;
      for (const std::string& name : names)
        consolidated_[documents_.key_of(name)] = std::move(consolidated_[name]);
    }));
    if (is_kerchunks) return refusal_of_kerchunk(path_);
    if (!is_group) return bad_input(path_ + " is one array; name its group in [field] files");
    if (!why_not.empty()) return bad_input(path_ + ": " + why_not);
    if (names.size() > arrays_max) return too_many_arrays();
    return names;
  }

  // The consolidated copy of the metadata may be stale. It serves only for fields that are not asked for, of
  // which an archive has hundreds.
  Result<> add_others(const Purpose& purpose) {
    const Result<std::vector<std::string>> copied = read_consolidated();
    TW_TRY(copied);
    TW_TRY(add_by_listing(*copied));
    for (const char* usual : usual_names)
      if (!consolidated_.is_object() || consolidated_.contains(documents_.key_of(usual)))
        TW_TRY(add_array(usual));
    for (std::size_t a = 0; a < catalog_.arrays.size(); ++a)
      for (const std::string& name : names_in(catalog_.arrays[a])) TW_TRY(add_array(name));
    for (std::span rest(*copied); !rest.empty();) {
      const std::span some = rest.first(std::min(rest.size(), arrays_at_once));
      TW_TRY(add_consolidated(some, purpose));
      rest = rest.subspan(some.size());
    }
    return {};
  }

  Result<> add_consolidated(std::span<const std::string> names, const Purpose& purpose) {
    std::vector<std::string> first_hand;
    for (const std::string& name : names) {
      const Json& copy = consolidated_[documents_.key_of(name)];
      const bool is_field =
          copy.contains("shape") &&
          std::ranges::count_if(copy["shape"], [](const Json& size) { return size != 1; }) > 2;
      if (!tried_.contains(name) && (!is_field || is_telling(name) || purpose.variables.empty()))
        first_hand.push_back(name);
    }
    if (platform::is_url(path_)) documents_.read_ahead(first_hand);
    for (const std::string& name : names) {
      if (std::ranges::count(first_hand, name) > 0) TW_TRY(add_bystander(name));
      if (find(name) != nullptr) continue;
      TW_TRY(documents_.interpreting(documents_.is_version_3() ? "zarr.json" : ".zmetadata", [&] {
        if (!tried_.contains(name)) return add(consolidated_copy(name), 0);
        add_unreadable(name,
                       "its metadata has gone, though the consolidated copy has it; restore it, or if it was "
                       "removed on purpose, consolidate the store again");
      }));
    }
    return {};
  }

  // One that is half written or barred does no harm, unless something needs it.
  Result<> add_bystander(const std::string& name) {
    const Result<> added = add_array(name);
    if (added) return {};
    const Error& error = added.error();
    if (platform::is_barred(error))
      objects_.allow_for(error);
    else if (error.kind == Error::Kind::unavailable)
      return added;
    return documents_.interpreting(documents_.key_of(name), [&] { add_unreadable(name, error.message); });
  }

  // Those that the consolidated copy lacks, if there is one: it may be older than they are.
  Result<> add_by_listing(const std::vector<std::string>& copied) {
    const bool is_web = platform::is_url(path_) && !platform::is_in_bucket(path_);
    const Result<platform::Globbed> found = objects_.glob(pattern_within(path_));
    catalog_.is_list_checked = false;
    // A web server need not have index pages, nor a folder let itself be listed.
    if (!found && (found.error().kind == Error::Kind::bad_input || platform::is_barred(found.error()))) {
      objects_.allow_for(found.error());
      return add_by_asking();
    }
    TW_TRY(found);
    if (found->paths.size() > arrays_max) return too_many_arrays();
    std::set<std::string> listed;
    for (const std::string& path : found->paths) listed.insert(path.substr(path.rfind('/') + 1));
    const auto is_consolidated = [&](const std::string& name) {
      return consolidated_.contains(documents_.key_of(name));
    };
    if (is_web && consolidated_.is_object() && std::ranges::none_of(listed, is_consolidated))
      return add_by_asking();
    for (const std::string& name : listed) {
      if (name == "zarr.json" || is_consolidated(name)) continue;
      TW_TRY(consolidated_.is_object() ? add_bystander(name) : add_array(name));
      if (!is_telling(name) || std::ranges::count(documents_.absent(), documents_.key_of(name)) == 0)
        continue;
      const auto group = documents_.find(name + "/.zgroup");
      TW_TRY(group);
      if (!*group) add_unreadable(name, "its metadata has gone; restore it, or remove the array's folder");
    }
    // A page that lacks what we have found is no index, whatever links it has.
    const auto is_listed = [&](const std::string& name) { return listed.contains(name); };
    const bool is_index = (!copied.empty() || !catalog_.arrays.empty()) &&
                          std::ranges::all_of(copied, is_listed) &&
                          std::ranges::all_of(catalog_.arrays, is_listed, &Array::name);
    catalog_.is_list_checked = !is_web || is_index;
    return catalog_.is_list_checked ? Result<>() : add_by_asking();
  }

  Result<> add_by_asking() {
    catalog_.is_listed = consolidated_.is_object();
    std::vector<std::string> keys;
    boost::split(keys, telling_names, boost::is_any_of(" "));
    if (consolidated_.is_object()) keys.insert(keys.end(), usual_names.begin(), usual_names.end());
    for (std::string& key : keys) key = documents_.key_of(key);
    std::erase_if(keys, [&](const std::string& key) { return consolidated_.contains(key); });
    const auto present = present_among(objects_, path_, keys, consolidated_.is_object());
    TW_TRY(present);
    for (const std::string& key : keys) {
      if (std::ranges::count(*present, key) > 0)
        TW_TRY(add_array(key.substr(0, key.find('/'))));
      else if (!consolidated_.is_object())
        documents_.note_absent(key);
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

  platform::Objects& objects_;
  const std::string path_;
  Documents documents_;
  Catalog catalog_;
  std::set<std::string> tried_;
  Json consolidated_;                           // by the keys of the documents that it copies
  std::map<std::string, std::string> unknown_;  // Metadata::unknown, by name
};

}  // namespace

Result<Catalog> read_catalog(platform::Objects& objects, const field::File& file, const Purpose& purpose) {
  return CatalogReader(objects, file.object.path).read(file, purpose);
}

}  // namespace tidewright::dataset::zarr
