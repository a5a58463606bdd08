#include "field/netcdf/reader.hpp"

#include <fmt/format.h>
#include <sys/mman.h>

#include <algorithm>
#include <cerrno>

#include "field/netcdf/dataset.hpp"
#include "field/netcdf/library.hpp"
#include "field/netcdf/packing.hpp"

namespace tidewright::field::netcdf {
namespace {

// Large slabs get pages of their own. On the heap, the library's small blocks settle in the holes that
// evicted slabs leave, and the heap grows beyond what is cached.
std::shared_ptr<float> allocate(std::size_t floats) {
  const std::size_t bytes = floats * sizeof(float);
  if (bytes < 256 * KiB) return {new float[floats], std::default_delete<float[]>()};
  void* pages =
      ::mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
  if (pages == MAP_FAILED) throw std::bad_alloc();
  return {static_cast<float*>(pages), [bytes](float* values) { ::munmap(values, bytes); }};
}

// HDF5 reports a failing disk and a chunk that will not inflate alike. Only the first sets errno.
tl::unexpected<Error> unreadable(const File& file, const Array& array, int status) {
  const bool may_pass = status > 0 || errno != 0;
  const std::string what =
      fmt::format("{}: variable \"{}\" cannot be read: {}", file.path, array.name, nc_strerror(status));
  if (status == NC_ENOFILTER) return failure(what + "; rewrite the file with `nccopy -d1`");
  return may_pass ? unavailable(what) : failure(what + "; the file is damaged, so fetch it again");
}

Result<SharedSlab> read_one(const Description& field, SlabKey key, const Array& array,
                            const Packing& packing) {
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
  slab->values = allocate(values);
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

Result<std::vector<SharedSlab>> read_all(const Description& field, SlabKey key, std::uint32_t first,
                                         std::uint32_t last) {
  const Slabs slabs(field, key);
  const Result<Dataset> dataset = Dataset::open(slabs.file().path);
  TW_TRY(dataset);
  const std::optional<Array> array = dataset->find(field.variables[key.variable].name);
  if (!array || std::ranges::max(slabs.layout().dimension) >= std::ssize(array->dimensions))
    return failure(slabs.file().path + " has changed since the job was submitted; submit it again");
  const Packing packing(*array, slabs.layout().to_common_units);

  // With no cache, HDF5 reads just the bytes asked for from a plain chunk, straight into the slab.
  // Chunks of several snapshots stay in it until the file is closed, to be inflated only once.
  constexpr std::size_t slots = 10'007;
  nc_set_var_chunk_cache(array->file, array->id, first == last ? 0 : 4 * GiB, slots, 0);

  std::vector<SharedSlab> read;
  for (key.snapshot = first; key.snapshot <= last; ++key.snapshot) {
    Result<SharedSlab> slab = read_one(field, key, *array, packing);
    TW_TRY(slab);
    read.push_back(std::move(*slab));
  }
  return read;
}

}  // namespace

Result<std::vector<SharedSlab>> read_slabs(const Description& field, SlabKey key, std::uint32_t first,
                                           std::uint32_t last) {
  const File& file = Slabs(field, key).file();
  TW_TRY(file.check());
  auto read = read_all(field, key, first, last);
  TW_TRY(file.check());  // it may have changed while we read
  return read;
}

}  // namespace tidewright::field::netcdf
