#include "export/zarr_store.hpp"

#include <fmt/format.h>
#include <zstd.h>

#include "export/bucket_draft.hpp"
#include "export/draft.hpp"
#include "export/exported_store.hpp"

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
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);  // see is_as_exported()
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

}  // namespace

ZarrStore::ZarrStore(fs::path folder, const Schema& schema) : folder_(std::move(folder)), schema_(schema) {
  if (platform::is_in_bucket(folder_.native()))
    bucket_ = std::make_unique<BucketDraftWriter>(BucketDraft::with_content(folder_));
}

ZarrStore::~ZarrStore() = default;

Result<> ZarrStore::put(const std::string& name, Bytes bytes) const {
  if (bucket_) return bucket_->add(name, std::move(bytes));
  return write_whole(folder_ / name, std::array{ByteView(bytes)}, folder_.parent_path());
}

Result<> ZarrStore::flush() const { return bucket_ ? bucket_->flush() : Result<>(); }

Result<> ZarrStore::create() const {
  if (bucket_) return bucket_->draft().open();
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
  return put(fmt::format("{}/{}", array.name, fmt::join(std::span(place).first(array.chunk.size()), ".")),
             compressed(shuffled(values, used, array.value_bytes())));
}

Result<> ZarrStore::finish(const Attributes& global) const {
  const auto put_text = [&](const std::string& name, const std::string& text) {
    const ByteView bytes = std::as_bytes(std::span(text));
    return put(name, {bytes.begin(), bytes.end()});
  };
  Json files;
  for (const Variable& variable : schema_.variables) {
    Json attributes = to_json(variable.attributes);
    for (const std::size_t d : variable.dimensions)
      attributes["_ARRAY_DIMENSIONS"].push_back(schema_.dimensions[d].name);
    files[variable.name + "/.zarray"] = array_metadata(variable, schema_);
    files[variable.name + "/.zattrs"] = attributes;
  }
  files[".zattrs"] = to_json(global);
  files[".zgroup"] = {{"zarr_format", 2}};
  const std::string metadata = document_text({{"zarr_consolidated_format", 1}, {"metadata", files}});
  // The other documents are made from this one when the draft is published.
  if (bucket_) return put_text(".zmetadata", metadata).and_then([&] { return flush(); });

  const std::optional<StoreContents> contents = StoreContents::of(metadata);
  if (!contents) return failure(fmt::format("cannot describe the arrays of {}", folder_.string()));
  for (const std::string& name : contents->chunks) {
    if (std::error_code error; !fs::exists(folder_ / name, error))
      return failure(fmt::format("{} was written but {}", (folder_ / name).string(),
                                 error ? "cannot be examined: " + error.message() : "is not there"));
  }
  // Either of the last two opens the store.
  for (const auto& [name, json] : files.items())
    if (name != ".zgroup") TW_TRY(put_text(name, document_text(json)));
  TW_TRY(put_text(".zmetadata", metadata));
  TW_TRY(put_text(".zgroup", document_text(files[".zgroup"])));
  for (const Variable& variable : schema_.variables) TW_TRY(sync(folder_ / variable.name));
  return sync(folder_);
}

}  // namespace tidewright::exports
