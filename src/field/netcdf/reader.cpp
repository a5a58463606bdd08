#include "field/netcdf/reader.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cerrno>

#include "field/netcdf/dataset.hpp"
#include "field/netcdf/library.hpp"
#include "field/netcdf/packing.hpp"

namespace tidewright::field::netcdf {
namespace {

// HDF5 reports a failing disk and a chunk that will not inflate alike. Only the first sets errno.
tl::unexpected<Error> unreadable(const File& file, const Array& array, int status) {
  const bool may_pass = status > 0 || errno != 0;
  const std::string what =
      fmt::format("{}: variable \"{}\" cannot be read: {}", file.path, array.name, nc_strerror(status));
  if (status == NC_ENOFILTER) return failure(what + "; rewrite the file with `nccopy -d1`");
  return may_pass ? unavailable(what) : failure(what + "; the file is damaged, so fetch it again");
}

Result<SharedSlab> read_one(const Description& field, SlabKey key, const Array& array, const Packing& packing,
                            Pages& pages) {
  const Slabs slabs(field, key);
  const auto& dimension = slabs.layout().dimension;
  const Box in_file = slabs.box_in_file(key.slab);
  const std::size_t rank = array.dimensions.size();
  std::vector<std::size_t> start(rank, 0), count(rank, 1);
  if (dimension[3] >= 0) start.at(dimension[3]) = slabs.record();
  for (int a = 0; a < 3; ++a) {
    if (dimension[a] < 0) continue;
    start.at(dimension[a]) = in_file.first[a];
    count.at(dimension[a]) = in_file.size[a];
  }

  auto slab = std::make_shared<Slab>(Slab{slabs.box(key.slab)});
  std::size_t values = 1;
  for (std::size_t d = rank; d-- > 0; values *= count[d])
    for (int a = 0; a < 3; ++a) {
      if (dimension[a] != static_cast<int>(d)) continue;
      const auto stride = static_cast<std::ptrdiff_t>(values);
      slab->strides[a] = field.axes[a].reversed ? -stride : stride;
      if (field.axes[a].reversed) slab->origin += stride * (in_file.size[a] - 1);
    }
  slab->values = pages.allocate(values);
  slab->bytes = values * sizeof(float);

  // Floats are unpacked where they are read.
  const auto spare =
      std::make_unique_for_overwrite<std::byte[]>(array.type == NC_FLOAT ? 0 : values * array.value_bytes());
  std::byte* raw = array.type == NC_FLOAT ? reinterpret_cast<std::byte*>(slab->values.get()) : spare.get();
  errno = 0;
  if (const int status = nc_get_vara(array.file, array.id, start.data(), count.data(), raw);
      status != NC_NOERR)
    return unreadable(slabs.file(), array, status);
  packing.unpack(raw, values, slab->values.get());
  return slab;
}

Result<> read_run(const Description& field, SlabRun run, const Dataset& dataset, Pages& pages,
                  std::vector<SharedSlab>& read) {
  auto [key, first, last] = run;
  const Slabs slabs(field, key);
  const std::optional<Array> array = dataset.find(field.variables[key.variable].name);
  if (!array || std::ranges::max(slabs.layout().dimension) >= std::ssize(array->dimensions))
    return failure(slabs.file().path + " has changed since the job was submitted; submit it again");
  const Packing packing(*array, slabs.layout().to_common_units);

  // With no cache, HDF5 reads just the bytes asked for from a plain chunk, straight into the slab.
  // Chunks of several snapshots stay in it for the whole run, to be inflated only once.
  constexpr std::size_t slots = 10'007;
  nc_set_var_chunk_cache(array->file, array->id, first == last ? 0 : 4 * GiB, slots, 0);
  // Inflating takes twice a chunk's size for a moment. Most of these slabs need no pages until after that.
  if (first != last) pages.free_spares();

  for (key.snapshot = first; key.snapshot <= last; ++key.snapshot) {
    Result<SharedSlab> slab = read_one(field, key, *array, packing, pages);
    TW_TRY(slab);
    read.push_back(std::move(*slab));
  }
  if (first != last) nc_set_var_chunk_cache(array->file, array->id, 0, slots, 0);
  return {};
}

Result<std::vector<SharedSlab>> read_all(const Description& field, const File& file,
                                         const std::vector<SlabRun>& runs, Pages& pages) {
  const Result<Dataset> dataset = Dataset::open(file.path);
  TW_TRY(dataset);
  std::vector<SharedSlab> read;
  for (const SlabRun run : runs) TW_TRY(read_run(field, run, *dataset, pages, read));
  return read;
}

}  // namespace

Result<std::vector<SharedSlab>> read_slabs(const Description& field, const std::vector<SlabRun>& runs,
                                           Pages& pages) {
  const File& file = Slabs(field, runs.front().key).file();
  TW_TRY(file.check());
  auto read = read_all(field, file, runs, pages);
  TW_TRY(file.check());  // it may have changed while we read
  return read;
}

}  // namespace tidewright::field::netcdf
