#include "export/zarr_store.hpp"

#include <fmt/format.h>
#include <zstd.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <sstream>

#include "base/shared_view.hpp"
#include "export/draft.hpp"
#include "platform/real/objects/buckets.hpp"

namespace tidewright::exports {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::ordered_json;

constexpr int zstd_level = 1;

// Zarr's "shuffle" filter: the first bytes of all values, then the second bytes, and so on. What
// lies beyond `used` becomes zeros, because the last chunk has the full shape too.
Bytes shuffled(ByteView array, std::size_t used, std::size_t value_bytes) {
  Bytes planes(array.size());
  const std::size_t values = array.size() / value_bytes, values_used = used / value_bytes;
  for (std::size_t byte = 0; byte < value_bytes; ++byte) {
    std::byte* plane = planes.data() + byte * values;
    for (std::size_t i = 0; i < values_used; ++i) plane[i] = array[i * value_bytes + byte];
  }
  return planes;
}

Bytes compressed(ByteView plain) {
  Bytes packed(ZSTD_compressBound(plain.size()));
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  if (!context) throw std::bad_alloc();
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, zstd_level);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);  // see is_our_chunk()
  const std::size_t size =
      ZSTD_compress2(context.get(), packed.data(), packed.size(), plain.data(), plain.size());
  if (ZSTD_isError(size)) throw std::bad_alloc();  // with room for the worst case, nothing else can fail
  packed.resize(size);
  return packed;
}

Json to_json(const Attributes& attributes) {
  Json object = Json::object();
  for (const auto& [name, value] : attributes) {
    object[name] = std::visit([](const auto& held) { return Json(held); }, value);
  }
  return object;
}

Json fill_value(const Variable& variable) {
  if (!variable.per_record) return nullptr;
  if (variable.type == Type::i64) return load<std::int64_t>(variable.fill_value().data());
  if (variable.type == Type::i32) return load<std::int32_t>(variable.fill_value().data());
  return "NaN";
}

Json array_metadata(const Variable& variable, const Schema& schema) {
  constexpr const char* by_type[] = {"<f8", "<f4", "<i8", "<i4", "|i1"};
  Shape shape;
  for (const std::size_t d : variable.dimensions) shape.push_back(schema.dimensions[d].size);
  return {{"zarr_format", 2},
          {"shape", shape},
          {"chunks", variable.chunk},
          {"dtype", by_type[static_cast<std::size_t>(variable.type)]},
          {"order", "C"},
          {"fill_value", fill_value(variable)},
          {"filters", Json::array({{{"id", "shuffle"}, {"elementsize", variable.value_bytes()}}})},
          {"compressor", {{"id", "zstd"}, {"level", zstd_level}}}};
}

// A physics file need not be valid UTF-8, and zarr 2 reads only ASCII.
std::string text_of(const Json& json) { return json.dump(1, ' ', true, Json::error_handler_t::replace); }

// What a .zmetadata lists; null unless it is ours. Other programs copy our attributes, so those prove
// nothing. But none lays out its metadata as we do.
Json documents_in(const std::string& text) {
  if (!text.starts_with("{\n \"zarr_consolidated_format\": 1,\n \"metadata\": {\n")) return nullptr;
  const Json all = Json::parse(text, nullptr, false);
  return all.contains(Json::json_pointer("/metadata/.zattrs/tidewright_complete")) ? all["metadata"]
                                                                                   : nullptr;
}

// Empty unless it is a file, and of a size that our metadata could have.
std::string text_in(const fs::path& path) {
  std::error_code ignored;
  if (!fs::is_regular_file(path, ignored) || fs::file_size(path, ignored) > 64 * MiB) return {};
  std::ostringstream text;
  text << std::ifstream(path, std::ios::binary).rdbuf();
  return text.str();
}

// We write .zmetadata last, so a newer chunk was edited, unless the store was copied since. Then our checksum
// still tells: other programs go by the compressor's settings, which ask for none.
bool is_our_chunk(const fs::path& path, fs::file_time_type finished) {
  if (path.filename().string().find_first_not_of("0123456789.") != std::string::npos) return false;
  if (std::error_code ignored; fs::last_write_time(path, ignored) <= finished) return true;
  constexpr int descriptor_offset = 4, checksum_flag = 4;  // of a frame, by RFC 8878
  std::ifstream file(path, std::ios::binary);
  const int descriptor = file.seekg(descriptor_offset).get();
  return file && (descriptor & checksum_flag) != 0;
}

// An edit that leaves only fill values in a chunk removes its file.
bool has_all_bands(const fs::path& folder, const Json& array) try {
  const auto shape = array.at("shape").get<Shape>(), chunk = array.at("chunks").get<Shape>();
  std::error_code ignored;
  for (Shape place(chunk.size()); place.at(0) * chunk.at(0) < shape.at(0); ++place[0])
    if (!fs::exists(folder / fmt::format("{}", fmt::join(place, ".")), ignored)) return false;
  return true;
} catch (const std::exception&) {
  return false;
}

}  // namespace

std::set<std::string> documents_of_export(const std::string& metadata) {
  const Json files = documents_in(metadata);
  if (files.is_null()) return {};
  std::set<std::string> names{".zmetadata"};
  for (const auto& [name, json] : files.items()) names.insert(name);
  return names;
}

// .zmetadata accounts for every file that we wrote.
bool is_as_exported(const fs::path& store) {
  const Json files = documents_in(text_in(store / ".zmetadata"));
  if (files.is_null()) return false;
  std::error_code error;
  const fs::file_time_type finished = fs::last_write_time(store / ".zmetadata", error);
  for (fs::recursive_directory_iterator entry(store, error), end; !error && entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().lexically_relative(store);
    const bool is_chunk = entry.depth() == 1 && is_our_chunk(entry->path(), finished);
    const bool is_ours =
        entry->is_directory(error)
            ? files.contains(name + "/.zarray") && has_all_bands(entry->path(), files[name + "/.zarray"])
        : files.contains(name) ? text_in(entry->path()) == text_of(files[name])
                               : is_chunk || name == ".zmetadata";
    if (!is_ours) return false;
  }
  return !error;
}

bool ZarrStore::is_in_bucket() const { return platform::is_in_bucket(folder_.native()); }

Result<> ZarrStore::put(const fs::path& path, Bytes bytes) const {
  if (!is_in_bucket()) return write_whole(path, std::array{ByteView(bytes)}, folder_.parent_path());
  bytes.shrink_to_fit();
  const SharedView shared(std::move(bytes));
  return uploads_.add(shared.size(),
                      [path, shared] { return platform::Buckets::get().put_once(path, shared.view()); });
}

Result<> ZarrStore::create() const {
  if (is_in_bucket()) return {};
  for (const Variable& variable : schema_.variables) {
    std::error_code error;
    fs::create_directories(folder_ / variable.name, error);
    if (error) return failure(fmt::format("cannot make {}: {}", folder_.string(), error.message()));
  }
  return {};
}

Result<> ZarrStore::write(const Band& band) const {
  for (std::size_t v = 0; v < band.arrays.size(); ++v) TW_TRY(write(v, {band.index, 0}, band.arrays[v]));
  return {};
}

Result<> ZarrStore::write(std::size_t variable, const Shape& place, ByteView values) const {
  const Variable& array = schema_.variables[variable];
  const std::size_t used = values.size() / array.chunk[0] * schema_.rows_of(array, place);
  return put(chunk_path(array, place), compressed(shuffled(values, used, array.value_bytes())));
}

Result<> ZarrStore::finish(const Attributes& global) const {
  TW_TRY(flush());
  std::set<std::string> listed;
  if (is_in_bucket()) {
    auto objects = platform::Buckets::get().objects_under(folder_ / "");
    TW_TRY(objects);
    for (platform::Object& object : *objects) listed.insert(std::move(object.path));
  }
  const auto is_there = [&](const fs::path& path) {
    std::error_code ignored;
    return is_in_bucket() ? listed.contains(path) : fs::exists(path, ignored);
  };
  const auto put_json = [&](const std::string& name, const Json& json) {
    const std::string text = text_of(json);
    const ByteView bytes = std::as_bytes(std::span(text));
    return put(folder_ / name, {bytes.begin(), bytes.end()});
  };

  Json files;
  for (const Variable& variable : schema_.variables) {
    Shape place(variable.chunk.size());
    for (; place[0] * variable.chunk[0] < schema_.dimensions[variable.dimensions[0]].size; ++place[0]) {
      if (!is_there(chunk_path(variable, place))) {
        return failure(fmt::format("{} was written but is not there", chunk_path(variable, place).string()));
      }
    }
    Json attributes = to_json(variable.attributes);
    for (const std::size_t d : variable.dimensions)
      attributes["_ARRAY_DIMENSIONS"].push_back(schema_.dimensions[d].name);
    files[variable.name + "/.zarray"] = array_metadata(variable, schema_);
    files[variable.name + "/.zattrs"] = attributes;
  }
  files[".zattrs"] = to_json(global);
  for (const auto& [name, json] : files.items()) TW_TRY(put_json(name, json));
  TW_TRY(flush());

  // Either of these two opens the store.
  files[".zgroup"] = {{"zarr_format", 2}};
  TW_TRY(put_json(".zmetadata", {{"zarr_consolidated_format", 1}, {"metadata", files}}));
  TW_TRY(flush());
  TW_TRY(put_json(".zgroup", files[".zgroup"]));
  if (is_in_bucket()) return flush();
  for (const Variable& variable : schema_.variables) TW_TRY(sync(folder_ / variable.name));
  return sync(folder_);
}

fs::path ZarrStore::chunk_path(const Variable& variable, const Shape& place) const {
  return folder_ / variable.name /
         fmt::format("{}", fmt::join(std::span(place).first(variable.chunk.size()), "."));
}

}  // namespace tidewright::exports
