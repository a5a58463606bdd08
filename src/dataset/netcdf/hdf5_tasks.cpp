#include "dataset/netcdf/hdf5_tasks.hpp"

#include <dlfcn.h>
#include <fmt/format.h>
#include <link.h>

#include <algorithm>
#include <set>

#include "base/wire.hpp"
#include "dataset/container.hpp"
#include "dataset/netcdf/hdf5_library.hpp"
#include "dataset/pieces/pieces.hpp"

namespace tidewright::dataset::netcdf {
namespace {

constexpr std::uint64_t attribute_values_max = 1 << 16, coordinate_values_max = 1 << 20;
constexpr char elsewhere[] =
    "it refers to data elsewhere ({}), which is never followed; copy the data into the file, as `nccopy` "
    "does";

void demand(bool holds, const char* otherwise) {
  if (!holds) throw std::runtime_error(otherwise);
}

// And whether it is big-endian.
std::pair<Type, bool> type_of(hid_t type) {
  constexpr std::pair<const char*, Type> standard[] = {
      {"IEEE_F32", Type::f32}, {"IEEE_F64", Type::f64}, {"STD_I32", Type::i32}, {"STD_I16", Type::i16},
      {"STD_I64", Type::i64},  {"STD_I8", Type::i8},    {"STD_U8", Type::u8},   {"STD_U16", Type::u16},
      {"STD_U32", Type::u32},  {"STD_U64", Type::u64}};
  if (const H5T_class_t kind = H5Tget_class(type); kind == H5T_INTEGER || kind == H5T_FLOAT)
    for (const bool big : {false, true})
      for (const auto& [name, ours] : standard)
        if (H5Tequal(type, constant(fmt::format("H5T_{}{}", name, big ? "BE" : "LE"))) > 0)
          return {ours, big};
  return {Type::other, false};
}

Attribute read_attribute(hid_t owner, const std::string& name) {
  const Id attribute(H5Aopen(owner, name.c_str(), H5P_DEFAULT));
  const Id type(H5Aget_type(attribute)), space(H5Aget_space(attribute));
  const auto count = static_cast<std::uint64_t>(checked(H5Sget_simple_extent_npoints(space)));
  if (count == 0 || count > attribute_values_max) return {};
  if (H5Tget_class(type) != H5T_STRING) {
    Attribute numeric{.type = type_of(type).first};
    if (numeric.type == Type::other) return {};
    numeric.numbers.resize(count);
    checked(H5Aread(attribute, constant("H5T_IEEE_F64LE"), numeric.numbers.data()));
    return numeric;
  }
  std::string joined;
  if (H5Tis_variable_str(type) > 0) {
    std::vector<char*> texts(count);
    checked(H5Aread(attribute, type, texts.data()));
    for (const char* text : texts) joined += fmt::format("{} ", text != nullptr ? text : "");
    H5Dvlen_reclaim(type, space, H5P_DEFAULT, texts.data());
  } else {
    const std::size_t each = H5Tget_size(type);
    std::string texts(count * each, '\0');
    checked(H5Aread(attribute, type, texts.data()));
    for (std::size_t i = 0; i < count; ++i) joined += Attribute::of(texts.substr(i * each, each)).text + " ";
  }
  return Attribute::of(joined);
}

std::vector<std::string> attribute_names(hid_t owner) {
  std::vector<std::string> names;
  const auto note = [](hid_t, const char* name, const H5A_info_t*, void* all) {
    static_cast<std::vector<std::string>*>(all)->emplace_back(name);
    return 0;
  };
  checked(H5Aiterate2(owner, H5_INDEX_NAME, H5_ITER_NATIVE, nullptr, note, &names));
  return names;
}

struct Filter {
  H5Z_filter_t id = 0;
  unsigned flags = 0;
  std::vector<unsigned> parameters;
};

std::vector<Filter> filters_of(hid_t creation) {
  std::vector<Filter> filters(checked(H5Pget_nfilters(creation)));
  for (unsigned f = 0; f < filters.size(); ++f) {
    auto& [id, flags, parameters] = filters[f];
    std::size_t count = 256;
    parameters.resize(count);
    id = checked(H5Pget_filter2(creation, f, &flags, &count, parameters.data(), 0, nullptr, nullptr));
    parameters.resize(std::min(count, parameters.size()));
  }
  return filters;
}

// When a variable is made, a plugin adds to its parameters. Those that were stored are complete already, so
// the plugin that the library has loaded is registered again with nothing but its filter.
void keep_parameters_of(H5Z_filter_t id) {
  static std::set<H5Z_filter_t> done;
  if (id < H5Z_FILTER_RESERVED || H5Zfilter_avail(id) <= 0 || !done.insert(id).second) return;
  std::vector<std::string> loaded;
  const auto note = [](dl_phdr_info* library, std::size_t, void* all) {
    static_cast<std::vector<std::string>*>(all)->emplace_back(library->dlpi_name);
    return 0;
  };
  ::dl_iterate_phdr(note, &loaded);
  for (const std::string& path : loaded) {
    void* library = ::dlopen(path.c_str(), RTLD_LAZY | RTLD_NOLOAD);
    if (library == nullptr) continue;
    const auto describe =
        reinterpret_cast<const H5Z_class2_t* (*)()>(::dlsym(library, "H5PLget_plugin_info"));
    const H5Z_class2_t* plugin = describe != nullptr ? describe() : nullptr;
    ::dlclose(library);  // HDF5 still holds it
    if (plugin == nullptr || plugin->version != H5Z_CLASS_T_VERS || plugin->id != id) continue;
    // Nothing is encoded, but no variable can be made with a filter that says that it cannot.
    const H5Z_class2_t bare{H5Z_CLASS_T_VERS, id, 1, 1, plugin->name, nullptr, nullptr, plugin->filter};
    checked(H5Zregister(&bare));
    return;
  }
}

std::size_t checked_chunk_bytes = 0;
bool was_checked = false;

// The library copies a whole chunk out of whatever its filters return, however short. So the stored chunk
// is moved to a file in memory, whose variable has one more filter, which checks the size.
Id checked_copy_of(hid_t creation, const std::vector<hsize_t>& shape, std::uint32_t skipped) {
  constexpr H5Z_filter_t size_check = 511;  // of those that are set aside for private use
  H5Z_class2_t check{H5Z_CLASS_T_VERS, size_check, 1, 1, "size check"};
  check.filter = [](unsigned, std::size_t, const unsigned*, std::size_t bytes, std::size_t*, void**) {
    was_checked = true;
    return bytes == checked_chunk_bytes ? bytes : 0;
  };
  checked(H5Zregister(&check));
  const hid_t copy = checked(H5Pcopy(creation));
  // This forgets the original's index of chunks, whose state would pass for a mask of filters to skip.
  checked(H5Pset_chunk(copy, static_cast<int>(shape.size()), shape.data()));
  checked(H5Premove_filter(copy, H5Z_FILTER_ALL));
  checked(H5Pset_filter(copy, size_check, 0, 0, nullptr));
  for (const auto& [id, flags, parameters] : filters_of(creation)) {
    keep_parameters_of(id);
    if (skipped % 2 == 0) checked(H5Pset_filter(copy, id, flags, parameters.size(), parameters.data()));
    skipped /= 2;
  }
  return Id(copy);
}

class Variable {
 public:
  Variable(hid_t object, const std::string& name)
      : id_(object), creation_(H5Dget_create_plist(id_)), type_(H5Dget_type(id_)) {
    array.name = name;
    layout_ = H5Pget_layout(creation_);
    if (layout_ == H5D_VIRTUAL || checked(H5Pget_external_count(creation_)) > 0) {
      array.refusal =
          fmt::format(elsewhere, layout_ == H5D_VIRTUAL ? "a virtual dataset" : "external storage");
      return;
    }
    std::tie(array.type, storage.big_endian) = type_of(type_);
    read_shape();
    if (array.type == Type::other) return;
    read_filters();
    H5D_fill_value_t fill{};
    checked(H5Pfill_value_defined(creation_, &fill));
    storage.fill = default_fill(array.type);
    if (fill == H5D_FILL_VALUE_USER_DEFINED)
      checked(H5Pget_fill_value(creation_, constant("H5T_IEEE_F64LE"), &storage.fill));
  }

  // A dimension is a variable too, at which DIMENSION_LIST points.
  void read_attributes(const std::map<haddr_t, std::string>& names_by_address) {
    for (const std::string& name : attribute_names(id_)) {
      if (name == "DIMENSION_LIST" && !names_by_address.empty())
        name_dimensions(names_by_address);
      else if (name != "DIMENSION_LIST" && name != "REFERENCE_LIST")
        array.attributes[name] = read_attribute(id_, name);
    }
    if (array.text("CLASS") == "DIMENSION_SCALE" && !array.dimensions.empty())
      array.dimensions[0].name = array.name;
    if (const auto fill = array.numbers("_FillValue"); fill.size() == 1) storage.fill = fill[0];
    // NetCDF sets its default in every variable, and has rules of its own for that.
    else if (array.dimensions.size() > 1 && storage.fill != default_fill(array.type))
      array.note_stored_fill(storage.fill);
  }

  Page page(std::uint64_t number) const {
    const Shape places = places_of(array);
    const std::uint64_t end = std::min(values_in(places), (number + 1) * page_chunks);
    Page chunks;
    for (std::uint64_t chunk = number * page_chunks; chunk < end; ++chunk) chunks.push_back(locate(chunk));
    if (layout_ == H5D_CHUNKED) check_absences(number * page_chunks, chunks);
    return chunks;
  }

  Bytes decode(std::uint64_t number) const {
    Bytes values(values_in(array.piece) * size_of(array.type));
    if (layout_ == H5D_COMPACT) {
      demand(H5Dget_storage_size(id_) == values.size(), "a variable has the wrong size");
      checked(H5Dread(id_, type_, H5S_ALL, H5S_ALL, H5P_DEFAULT, values.data()));
      return values;
    }
    const std::vector<hsize_t> shape(array.piece.begin(), array.piece.end()), origin(shape.size());
    Bytes stored(locate(number).bytes);
    std::uint32_t skipped = 0;
    checked(H5Dread_chunk(id_, H5P_DEFAULT, corner_of(number).data(), &skipped, stored.data()));

    const Id in_memory(H5Pcreate(constant("H5P_CLS_FILE_ACCESS_ID")));
    checked(H5Pset_fapl_core(in_memory, 1 * MiB, false));
    constexpr unsigned truncate = 2;
    const Id file(H5Fcreate("/nonexistent/chunk", truncate, H5P_DEFAULT, in_memory));
    const Id space(H5Screate_simple(static_cast<int>(shape.size()), shape.data(), nullptr));
    checked_chunk_bytes = values.size();
    const Id creation = checked_copy_of(creation_, shape, skipped);
    const Id copy(H5Dcreate_anon(file, type_, space, creation, H5P_DEFAULT));
    checked(H5Dwrite_chunk(copy, H5P_DEFAULT, 0, origin.data(), stored.size(), stored.data()));
    was_checked = false;
    demand(H5Dread(copy, type_, H5S_ALL, H5S_ALL, H5P_DEFAULT, values.data()) >= 0 && was_checked,
           "a chunk will not decompress");
    return values;
  }

  std::vector<std::string> labels() const {
    const std::uint64_t count = values_in(array.shape()), bytes = values_in({count, H5Tget_size(type_)});
    if (H5Tget_class(type_) != H5T_STRING || array.dimensions.empty() || bytes == 0 ||
        bytes > labels_bytes_max)
      return {};
    if (H5Tis_variable_str(type_) <= 0) {
      std::string characters(bytes, '\0');
      if (H5Dread(id_, type_, H5S_ALL, H5S_ALL, H5P_DEFAULT, characters.data()) < 0) return {};
      return labels_in(characters, array.dimensions[0].length);
    }
    std::vector<char*> texts(count);
    if (H5Dread(id_, type_, H5S_ALL, H5S_ALL, H5P_DEFAULT, texts.data()) < 0) return {};
    std::vector<std::string> all;
    for (const char* text : texts) all.push_back(Attribute::of(text != nullptr ? text : "").text);
    H5Dvlen_reclaim(type_, Id(H5Dget_space(id_)), H5P_DEFAULT, texts.data());
    return all;
  }

  Array array;
  Storage storage;

 private:
  void read_shape() {
    const Id space(H5Dget_space(id_));
    const int rank = checked(H5Sget_simple_extent_ndims(space));
    hsize_t lengths[H5S_MAX_RANK], chunk[H5S_MAX_RANK];
    checked(H5Sget_simple_extent_dims(space, lengths, nullptr));
    if (layout_ == H5D_CHUNKED)
      demand(H5Pget_chunk(creation_, H5S_MAX_RANK, chunk) == rank, "a variable's chunks make no sense");
    for (int d = 0; d < rank; ++d) {
      demand(lengths[d] <= values_in({lengths[d]}), "a variable is absurdly large");
      array.dimensions.push_back({fmt::format("dimension {} of {}", d + 1, array.name), lengths[d]});
      array.piece.push_back(std::max<hsize_t>(layout_ == H5D_CHUNKED ? chunk[d] : lengths[d], 1));
    }
  }

  void read_filters() {
    constexpr H5Z_filter_t blosc = 32001, zstd = 32015;
    static const std::map<H5Z_filter_t, Codec> known{{H5Z_FILTER_DEFLATE, Codec::zlib},
                                                     {H5Z_FILTER_SHUFFLE, Codec::shuffle},
                                                     {H5Z_FILTER_FLETCHER32, Codec::fletcher32},
                                                     {blosc, Codec::blosc},
                                                     {zstd, Codec::zstd}};
    const std::vector<Filter> filters =
        layout_ == H5D_CHUNKED ? filters_of(creation_) : std::vector<Filter>{};
    storage.needs_library = layout_ == H5D_COMPACT;
    for (const Filter& filter : filters) {
      if (filter.id == H5Z_FILTER_SHUFFLE)
        demand(filter.parameters == std::vector<unsigned>(1, size_of(array.type)), "a filter makes no sense");
      storage.needs_library |= !known.contains(filter.id);
      // For codecs_applied(), a filter that we do not know is a compressor.
      storage.codecs.push_back(known.contains(filter.id) ? known.at(filter.id) : Codec::zlib);
    }
    array.access = storage.needs_library ? Access::whole : access_with(storage.codecs);
    for (const Filter& filter : filters)
      if (storage.needs_library && H5Zfilter_avail(filter.id) <= 0)
        array.refusal = fmt::format(
            "it needs HDF5's filter {}; name the folder of that plugin in HDF5_PLUGIN_PATH on every machine, "
            "or "
            "write the file with deflate or zstd",
            filter.id);
    if (unsigned options = 0; !filters.empty() && H5Pget_chunk_opts(creation_, &options) >= 0 && options != 0)
      array.refusal = "the chunks at its edges are not filtered; write the file again, as `nccopy` does";
  }

  void name_dimensions(const std::map<haddr_t, std::string>& names_by_address) {
    const Id list(H5Aopen(id_, "DIMENSION_LIST", H5P_DEFAULT));
    const Id type(H5Tvlen_create(constant("H5T_STD_REF_OBJ"))), space(H5Aget_space(list));
    if (H5Sget_simple_extent_npoints(space) != std::ssize(array.dimensions)) return;
    std::vector<hvl_t> scales(array.dimensions.size());
    checked(H5Aread(list, type, scales.data()));
    for (std::size_t d = 0; d < scales.size(); ++d) {
      const auto found = scales[d].len == 0 ? names_by_address.end()
                                            : names_by_address.find(*static_cast<hobj_ref_t*>(scales[d].p));
      if (found != names_by_address.end()) array.dimensions[d].name = found->second;
    }
    H5Dvlen_reclaim(type, space, H5P_DEFAULT, scales.data());
  }

  std::vector<hsize_t> corner_of(std::uint64_t number) const {
    const Shape place = place_of(number, places_of(array));
    std::vector<hsize_t> corner;
    for (std::size_t d = 0; d < place.size(); ++d) corner.push_back(place[d] * array.piece[d]);
    return corner;
  }

  Chunk locate(std::uint64_t number) const {
    if (layout_ != H5D_CHUNKED) return {H5Dget_offset(id_), H5Dget_storage_size(id_)};
    return look_up_chunk(id_, corner_of(number).data()).value_or(Chunk{});
  }

  // A chunk that a search misses was never written, unless a walk of the index finds it, or finds as many
  // chunks as there can be. Each walk may pass millions of chunks, so a page gets only a few.
  void check_absences(std::uint64_t first, const Page& page) const {
    constexpr std::size_t walks_max = 8;
    constexpr char nonsense[] = "its index of chunks makes no sense";
    std::vector<std::uint64_t> absent;
    for (std::size_t c = 0; c < page.size(); ++c)
      if (page[c].bytes == 0) absent.push_back(first + c);
    if (absent.empty()) return;
    const Id space(H5Dget_space(id_));
    hsize_t written = 0, bytes = 0;
    haddr_t offset = HADDR_UNDEF;
    unsigned skipped = 0;
    checked(H5Dget_num_chunks(id_, space, &written));
    demand(written < values_in(places_of(array)), nonsense);
    H5D_chunk_index_t kind{};
    checked(H5Dget_chunk_index_type(id_, &kind));
    // The other kinds have checksums, which counting has tried.
    if (written == 0 || kind != H5D_CHUNK_IDX_BTREE) return;
    if (absent.size() <= walks_max) {
      for (const std::uint64_t number : absent) {
        checked(H5Dget_chunk_info_by_coord(id_, corner_of(number).data(), &skipped, &offset, &bytes));
        demand(offset == HADDR_UNDEF, nonsense);
      }
      return;
    }
    // A walk meets the chunks in order. Those of the page must be just as many as were found.
    const auto corner_at = [&](hsize_t place) {
      std::vector<hsize_t> corner(array.piece.size());
      checked(H5Dget_chunk_info(id_, space, place, corner.data(), &skipped, &offset, &bytes));
      return corner;
    };
    const std::uint64_t unwritten = values_in(places_of(array)) - written;
    hsize_t low = first - std::min(first, unwritten), high = std::min<hsize_t>(first, written);
    while (low < high) {
      const hsize_t middle = low + (high - low) / 2;
      corner_at(middle) < corner_of(first) ? low = middle + 1 : high = middle;
    }
    const hsize_t next = low + page.size() - absent.size();
    demand(next == written || (next < written && corner_at(next) > corner_of(first + page.size() - 1)),
           nonsense);
  }

  hid_t id_;
  Id creation_, type_;
  H5D_layout_t layout_;
};

// The address of each name in the root group. A link that is not a plain one has none.
std::map<std::string, haddr_t> links_of(hid_t file, const Question& question) {
  using Links = std::map<std::string, haddr_t>;
  Links links;
  const auto note = [](hid_t, const char* name, const H5L_info_t* link, void* all) {
    (*static_cast<Links*>(all))[name] = link->type == H5L_TYPE_HARD ? link->u.address : HADDR_UNDEF;
    return 0;
  };
  checked(H5Literate(file, H5_INDEX_NAME, H5_ITER_NATIVE, nullptr, note, &links));
  // The library would take such a name for a path, and follow the links along it.
  std::erase_if(links, [&](const auto& link) {
    return link.first.find('/') != link.first.npos ||
           (!question.with_others && std::ranges::count(question.variables, link.first) == 0);
  });
  return links;
}

Bytes with_variable(ByteView asked, const auto& answer) {
  const Question question = wire::decode<Question>(asked).value();
  const Id file = open_file(question.file_bytes);
  const Id object(H5Oopen(file, question.variables.at(0).c_str(), H5P_DEFAULT));
  return answer(Variable(object, question.variables[0]), question.number);
}

}  // namespace

Bytes list_variables(ByteView asked) {
  const Question question = wire::decode<Question>(asked).value();
  const Id file = open_file(question.file_bytes);
  const std::map<std::string, haddr_t> links = links_of(file, question);
  std::map<haddr_t, std::string> names_by_address;
  if (question.with_others)
    for (const auto& [name, address] : links) names_by_address[address] = name;

  Variables variables;
  if (std::ranges::count(question.variables, root_group) > 0) {
    Array& root = variables.emplace_back(Array{.name = std::string(root_group)}, Storage{}).first;
    for (const std::string& name : attribute_names(file)) root.attributes[name] = read_attribute(file, name);
  }
  for (const auto& [name, address] : links) {
    if (address == HADDR_UNDEF) {
      variables.emplace_back(Array{.name = name, .refusal = fmt::format(elsewhere, "a link")}, Storage{});
      continue;
    }
    const Id object(H5Oopen(file, name.c_str(), H5P_DEFAULT));
    if (H5Iget_type(object) != H5I_DATASET) continue;
    Variable variable(object, name);
    variable.read_attributes(names_by_address);
    const Array& array = variable.array;
    if (array.text("NAME").starts_with("This is a netCDF dimension but not a netCDF variable")) continue;
    const bool is_coordinate =
        array.dimensions.size() <= 1 && values_in(array.shape()) <= coordinate_values_max;
    if (array.type != Type::other && array.refusal.empty() && (is_coordinate || !question.with_others))
      variable.storage.first_page = variable.page(0);
    variables.emplace_back(std::move(variable.array), std::move(variable.storage));
  }
  return wire::encode(variables);
}

Bytes index_page(ByteView question) {
  return with_variable(question,
                       [](const Variable& v, std::uint64_t page) { return wire::encode(v.page(page)); });
}

Bytes read_labels(ByteView question) {
  return with_variable(question, [](const Variable& v, std::uint64_t) { return wire::encode(v.labels()); });
}

Bytes decode_chunk(ByteView question) {
  return with_variable(question, [](const Variable& v, std::uint64_t chunk) { return v.decode(chunk); });
}

}  // namespace tidewright::dataset::netcdf
