#include "dataset/zarr/metadata.hpp"

#include <fmt/format.h>
#include <openssl/evp.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <numeric>
#include <set>

namespace tidewright::dataset::zarr {
namespace {

constexpr int depth_max = 32;
constexpr std::size_t rank_max = 32;
constexpr std::uint64_t shard_chunks_max = 1 << 20;

// Something that the specification allows, and we do not read.
struct Unknown {
  std::string what;
};

void demand(bool holds, const char* otherwise) {
  if (!holds) throw std::runtime_error(otherwise);
}

std::optional<double> number_in(const Json& value) {
  if (value.is_number()) return value.get<double>();
  if (value == "NaN") return NAN;
  if (value == "Infinity" || value == "-Infinity") return value == "Infinity" ? INFINITY : -INFINITY;
  return std::nullopt;
}

Attribute attribute_of(const Json& value) {
  if (value.is_boolean()) return Attribute::of(value.get<bool>() ? "true" : "false");
  Attribute attribute{.type = Type::i64};
  std::string text;
  for (const Json& item : value) {  // which is itself, if it is not a list
    if (const std::optional<double> number = number_in(item))
      attribute.numbers.push_back(*number);
    else if (item.is_string())
      text += item.get<std::string>() + " ";
    if (!item.is_number_integer()) attribute.type = Type::f64;
  }
  return text.empty() ? attribute : Attribute::of(text);
}

Shape shape_in(const Json& list, std::uint64_t least) {
  demand(list.is_array() && list.size() <= rank_max, "a shape is not a short list");
  Shape shape;
  for (const Json& size : list) {
    demand(size.is_number_unsigned() && size >= least && size < std::uint64_t{1} << 48,
           "a size makes no sense");
    shape.push_back(size);
  }
  return shape;
}

// By NumPy's code, or by version 3's name.
Type type_named(const std::string& name) {
  constexpr std::tuple<const char*, const char*, Type> types[] = {
      {"i1", "int8", Type::i8},    {"u1", "uint8", Type::u8},   {"i2", "int16", Type::i16},
      {"u2", "uint16", Type::u16}, {"i4", "int32", Type::i32},  {"u4", "uint32", Type::u32},
      {"i8", "int64", Type::i64},  {"u8", "uint64", Type::u64}, {"f4", "float32", Type::f32},
      {"f8", "float64", Type::f64}};
  for (const auto& [code, word, type] : types)
    if (name == code || name == word) return type;
  return Type::other;
}

// NumPy's dates and durations are counts of a unit, and the dates begin in 1970.
void describe_as_time(bool is_date, const std::string& unit, Metadata& metadata) {
  static const std::map<std::string, std::string> words{
      {"D", "days"},          {"h", "hours"},         {"m", "minutes"},     {"s", "seconds"},
      {"ms", "milliseconds"}, {"us", "microseconds"}, {"ns", "nanoseconds"}};
  Array& array = metadata.array;
  if (!words.contains(unit)) {
    array.refusal = metadata.unknown = fmt::format("it counts time in \"{}\"; write it in seconds", unit);
    return;
  }
  array.attributes["units"] = Attribute::of(words.at(unit) + (is_date ? " since 1970-01-01" : ""));
  if (is_date) array.attributes["calendar"] = Attribute::of("proleptic_gregorian");
}

// Unlike text, it may be a coordinate.
void refuse_half_floats(Metadata& metadata) {
  metadata.array.refusal = metadata.unknown =
      "it holds numbers of 16 bits, which we cannot read; write it as float32";
}

void add_codec(std::string name, const Json& configuration, Type type, Codecs& codecs) {
  static const std::map<std::string, Codec> known{
      {"blosc", Codec::blosc},   {"zstd", Codec::zstd},
      {"gzip", Codec::gzip},     {"zlib", Codec::zlib},
      {"lz4", Codec::lz4},       {"shuffle", Codec::shuffle},
      {"crc32c", Codec::crc32c}, {"fletcher32", Codec::fletcher32}};
  if (name.starts_with("numcodecs.")) name.erase(0, name.find('.') + 1);
  // These only change the values that are written.
  if (name == "bitround" ||
      (name == "quantize" && configuration.value("astype", Json()) == configuration.value("dtype", Json())))
    return;
  if (!known.contains(name) || codecs.size() == 8 || configuration.value("location", "end") != "end" ||
      (name == "shuffle" && configuration.value("elementsize", std::size_t{4}) != size_of(type)))
    throw Unknown{fmt::format("the codec \"{}\"", name)};
  codecs.push_back(known.at(name));
}

const Json& configuration_of(const Json& named) {
  static const Json none = Json::object();
  return named.is_object() && named.contains("configuration") ? named["configuration"] : none;
}

std::string name_of(const Json& named) { return named.is_string() ? named : named.at("name"); }

void read_codecs(const Json& codecs, Metadata& metadata, Shape& chunk);

void read_sharding(const Json& configuration, Metadata& metadata, Shape& chunk) {
  Storage& storage = metadata.storage;
  const Shape inner = shape_in(configuration.at("chunk_shape"), 1);
  demand(inner.size() == chunk.size(), "its chunks do not fit its shards");
  for (std::size_t d = 0; d < chunk.size(); ++d) {
    demand(chunk[d] % inner[d] == 0, "its chunks do not fit its shards");
    storage.object_chunks[d] = chunk[d] / inner[d];
  }
  if (values_in(storage.object_chunks) > shard_chunks_max) throw Unknown{"shards of over a million chunks"};
  storage.sharded = true;
  const std::string location = configuration.value("index_location", "end");
  demand(location == "start" || location == "end", "its shards have their index nowhere");
  storage.index_at_start = location == "start";
  for (const Json& codec : configuration.at("index_codecs")) {
    if (name_of(codec) == "crc32c")
      storage.index_codecs.push_back(Codec::crc32c);
    else if (name_of(codec) != "bytes" || configuration_of(codec).value("endian", "little") != "little")
      throw Unknown{"an unusual index of shards"};
  }
  read_codecs(configuration.at("codecs"), metadata, chunk = inner);
}

void read_codecs(const Json& codecs, Metadata& metadata, Shape& chunk) {
  Storage& storage = metadata.storage;
  bool has_bytes = false;
  for (const Json& codec : codecs) {
    const std::string name = name_of(codec);
    const Json& configuration = configuration_of(codec);
    if (name == "sharding_indexed") {
      if (storage.sharded || codecs.size() > 1) throw Unknown{"shards that are themselves encoded"};
      return read_sharding(configuration, metadata, chunk);
    }
    if (name == "transpose") {
      const Shape order = shape_in(configuration.at("order"), 0);
      demand(!has_bytes && std::ranges::is_permutation(order, storage.order), "it is transposed to no order");
      const std::vector<std::size_t> before = storage.order;
      for (std::size_t d = 0; d < order.size(); ++d) storage.order[d] = before[order[d]];
    } else if (name == "bytes") {
      const std::string endian = configuration.value("endian", "little");
      demand(!std::exchange(has_bytes, true) && (endian == "big" || endian == "little"),
             "its bytes have no order");
      if (endian == "big") storage.byte_order = std::endian::big;
    } else {
      add_codec(name, configuration, metadata.array.type, storage.codecs);
      demand(has_bytes || storage.codecs.empty(), "its codecs are out of order");
    }
  }
  demand(has_bytes, "it has no codec for its bytes");
}

// A float's bits, in hexadecimal.
std::optional<double> fill_of_version_3(const Json& fill, Type type) {
  if (!fill.is_string() || !fill.get<std::string>().starts_with("0x")) return number_in(fill);
  const std::uint64_t bits = std::stoull(fill.get<std::string>(), nullptr, 16);
  return type == Type::f32 ? std::bit_cast<float>(static_cast<std::uint32_t>(bits))
                           : std::bit_cast<double>(bits);
}

// xarray writes a float's _FillValue as the bytes of a double, in base 64.
void decode_fill_attribute(Array& array) {
  const std::string text = array.text("_FillValue");
  unsigned char bytes[9];
  if (text.size() == 12 && text.ends_with('=') &&
      EVP_DecodeBlock(bytes, reinterpret_cast<const unsigned char*>(text.data()), 12) == sizeof bytes)
    array.attributes["_FillValue"] = {{}, {load<double>(reinterpret_cast<std::byte*>(bytes))}, Type::f64};
}

// JSON does not tell 160 from 160.0, nor a float from a double, so netCDF-C notes its attributes' types.
void apply_noted_types(const Json& attributes, Array& array) {
  for (const char* note : {"_NCZARR_ATTR", "_nczarr_attr"}) {
    const Json::json_pointer types(fmt::format("/{}/types", note));
    if (!attributes.contains(types)) continue;
    for (const auto& [name, code] : attributes[types].items()) {
      const auto found = array.attributes.find(name);
      const Type type =
          code.is_string() && code != "" ? type_named(code.get<std::string>().substr(1)) : Type::other;
      if (found == array.attributes.end() || type == Type::other) continue;
      found->second.type = type;
      if (type == Type::f32)
        for (double& number : found->second.numbers) number = static_cast<float>(number);
    }
  }
}

// `read_storage` is given the chunk's shape, and may change it.
Metadata assemble(const std::string& name, Type type, const Json& lengths, Shape chunk, const Json& names,
                  const Json& attributes, const auto& read_storage) {
  Metadata metadata{{name, type}};
  Array& array = metadata.array;
  Storage& storage = metadata.storage;
  const Shape shape = shape_in(lengths, 0);
  demand(chunk.size() == shape.size(), "its chunks do not fit its shape");
  for (std::size_t d = 0; d < shape.size(); ++d) {
    demand(chunk[d] > 0 || shape[d] == 0, "a size makes no sense");
    chunk[d] = std::max<std::uint64_t>(chunk[d], 1);
  }
  storage.order.resize(shape.size());
  std::iota(storage.order.begin(), storage.order.end(), 0);
  storage.object_chunks.assign(shape.size(), 1);
  try {
    if (type != Type::other) read_storage(metadata, chunk);
  } catch (const Unknown& unknown) {
    array.refusal =
        fmt::format("it has {}, which we cannot read; write it with blosc, zstd or gzip", unknown.what);
  }
  const bool named = names.is_array() && names.size() == shape.size() &&
                     std::ranges::all_of(names, std::mem_fn(&Json::is_string));
  if (!named && !shape.empty() && type != Type::other)
    array.refusal = metadata.unknown =
        "its dimensions have no names; write it with xarray, or give it dimension_names";
  const Shape object_chunks = storage.object_chunks;
  for (std::size_t d = 0; d < shape.size(); ++d) {
    const std::size_t given = storage.order[d];
    array.dimensions.push_back({named ? names[given].get<std::string>() : "", shape[given]});
    array.piece.push_back(chunk[given]);
    storage.object_chunks[d] = object_chunks[given];
  }
  demand(attributes.is_object(), "its attributes have no names");
  for (const auto& [key, value] : attributes.items())
    if (!value.is_null()) array.attributes[key] = attribute_of(value);
  apply_noted_types(attributes, array);
  if (storage.fill && shape.size() > 1) array.note_stored_fill(*storage.fill);
  array.access = access_with(storage.codecs);
  return metadata;
}

char separator_in(const Json& owner, const char* key, const char* otherwise) {
  const std::string separator = owner.contains(key) && !owner[key].is_null() ? owner[key] : Json(otherwise);
  demand(separator == "." || separator == "/", "the names of its chunks have no separator");
  return separator[0];
}

}  // namespace

Shape Storage::in_metadata_order(const Shape& shape) const {
  Shape given(shape.size());
  for (std::size_t d = 0; d < shape.size(); ++d) given[order[d]] = shape[d];
  return given;
}

std::string Storage::key_of(const Shape& place) const {
  std::string key = key_prefix;
  for (const std::uint64_t index : in_metadata_order(place))
    key += key.empty() ? std::to_string(index) : key_separator + std::to_string(index);
  return key.empty() ? "0" : key;
}

// Python writes NaN and Infinity bare, which is not JSON, so they are put in quotes first.
Json parse_json(std::string_view text) {
  std::string strict;
  int depth = 0;
  for (bool quoted = false; !text.empty();) {
    const char c = text[0];
    std::size_t size = quoted && c == '\\' ? 2 : 1;
    if (c == '"') quoted = !quoted;
    if (!quoted) depth += (c == '[' || c == '{') - (c == ']' || c == '}');
    demand(depth <= depth_max, "it is nested too deeply");
    for (const std::string_view word : {"NaN", "Infinity", "-Infinity"})
      if (!quoted && text.starts_with(word)) size = word.size();
    const std::string_view taken = text.substr(0, size);
    size > 2 ? strict += fmt::format("\"{}\"", taken) : strict += taken;
    text.remove_prefix(taken.size());
  }
  Json json = Json::parse(strict, nullptr, false);
  demand(json.is_object(), "it is not JSON");
  return json;
}

Metadata read_version_2(const std::string& name, const Json& array, const Json& attributes) {
  const std::string code = array.at("dtype").is_string() ? array["dtype"] : "?";
  const bool is_time = code.substr(1).starts_with("M8[") || code.substr(1).starts_with("m8[");
  const Type type = is_time ? Type::i64 : type_named(code.substr(1));
  const auto read_storage = [&](Metadata& metadata, const Shape&) {
    Storage& storage = metadata.storage;
    demand(code[0] == '<' || code[0] == '>' || size_of(type) == 1, "its bytes have no order");
    if (code[0] == '>') storage.byte_order = std::endian::big;
    demand(array.at("order") == "C" || array["order"] == "F", "its values have no order");
    if (array["order"] == "F") std::ranges::reverse(storage.order);
    storage.key_separator = separator_in(array, "dimension_separator", ".");
    storage.fill = number_in(array.at("fill_value"));
    for (const Json& filter : array.at("filters")) add_codec(filter.at("id"), filter, type, storage.codecs);
    if (const Json& last = array.at("compressor"); !last.is_null())
      add_codec(last.at("id"), last, type, storage.codecs);
  };
  Metadata metadata = assemble(name, type, array.at("shape"), shape_in(array.at("chunks"), 0),
                               attributes.value("_ARRAY_DIMENSIONS", Json()), attributes, read_storage);
  // In this version it is also CF's fill value. A coordinate's 0 is only the library's default.
  const std::optional<double> fill = metadata.storage.fill;
  if (fill && (*fill != 0 || metadata.array.dimensions.size() > 1))
    metadata.array.attributes.try_emplace("_FillValue", Attribute{{}, {*fill}, type});
  if (is_time) describe_as_time(code[1] == 'M', code.substr(4, code.size() - 5), metadata);
  if (code.substr(1) == "f2") refuse_half_floats(metadata);
  // A scalar needs no names of dimensions, so only this tells its attributes from a server's excuse.
  if (metadata.array.dimensions.empty() &&
      std::ranges::none_of(std::array{"_ARRAY_DIMENSIONS", "units", "standard_name", "long_name",
                                      "grid_mapping_name", "crs_wkt", "cf_role"},
                           [&](const char* key) { return metadata.array.has(key); }))
    metadata.unknown =
        "its .zattrs has gone, or holds something else; restore it, or give it _ARRAY_DIMENSIONS";
  return metadata;
}

std::string unknown_extension(const Json& node) {
  static const std::set<std::string> known{
      "zarr_format", "node_type", "attributes",           "consolidated_metadata",
      "shape",       "data_type", "chunk_grid",           "chunk_key_encoding",
      "fill_value",  "codecs",    "storage_transformers", "dimension_names"};
  for (const auto& [key, value] : node.items())
    if (!known.contains(key) && !(value.is_object() && value.value("must_understand", Json()) == false))
      return fmt::format(
          "it has the extension \"{}\", which a reader must understand, and we do not; write it without that",
          key);
  return {};
}

Metadata read_version_3(const std::string& name, const Json& array) {
  const auto unknown = [&](const std::string& why) {
    return Metadata{{.name = name, .refusal = why}, {}, why};
  };
  if (const std::string why = unknown_extension(array); !why.empty()) return unknown(why);
  const Json& data_type = array.at("data_type");
  const std::string kind = data_type.is_string() || data_type.contains("name") ? name_of(data_type) : "";
  const bool is_date = kind == "numpy.datetime64", is_time = is_date || kind == "numpy.timedelta64";
  const Type type = is_time ? Type::i64 : type_named(kind);
  const Json& grid = array.at("chunk_grid");
  if (name_of(grid) != "regular")
    return unknown("its chunks are not regular; write it with chunks of one size");
  const auto read_storage = [&](Metadata& metadata, Shape& chunk) {
    Storage& storage = metadata.storage;
    const Json& keys = array.at("chunk_key_encoding");
    if (name_of(keys) != "default" && name_of(keys) != "v2") throw Unknown{"unusual names of chunks"};
    if (!array.value("storage_transformers", Json()).empty()) throw Unknown{"a storage transformer"};
    storage.key_prefix = name_of(keys) == "v2" ? "" : "c";
    storage.key_separator =
        separator_in(configuration_of(keys), "separator", name_of(keys) == "v2" ? "." : "/");
    storage.fill = fill_of_version_3(array.at("fill_value"), type);
    read_codecs(array.at("codecs"), metadata, chunk);
  };
  Metadata metadata = assemble(
      name, type, array.at("shape"), shape_in(configuration_of(grid).at("chunk_shape"), 0),
      array.value("dimension_names", Json()), array.value("attributes", Json::object()), read_storage);
  decode_fill_attribute(metadata.array);
  if (kind == "float16" || kind == "bfloat16") refuse_half_floats(metadata);
  if (is_time) {
    const Json scale = configuration_of(data_type).value("scale_factor", Json(1));
    describe_as_time(
        is_date, (scale == 1 ? "" : scale.dump()) + configuration_of(data_type).value("unit", ""), metadata);
  }
  return metadata;
}

}  // namespace tidewright::dataset::zarr
