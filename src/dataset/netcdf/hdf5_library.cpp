#include "dataset/netcdf/hdf5_library.hpp"

#include "dataset/helper.hpp"

namespace tidewright::dataset::netcdf {
namespace {

std::uint64_t file_bytes = 0;
haddr_t end_of_addresses = 0;
Chunk* sought = nullptr;  // while it is set, a read of data is noted here and not made

herr_t read(H5FD_t*, H5FD_mem_t kind, hid_t, haddr_t offset, std::size_t bytes, void* to) {
  if (offset > file_bytes) return -1;
  if (sought != nullptr && kind == H5FD_MEM_DRAW) {
    *sought = {offset, bytes};
    return 0;
  }
  // The library guesses the size of a header, and may ask for more than there is.
  const std::span all(static_cast<std::byte*>(to), bytes);
  const std::size_t present = std::min(bytes, file_bytes - offset);
  if (present > 0) helper::read_range(offset, all.first(present));
  std::ranges::fill(all.subspan(present), std::byte{});
  return 0;
}

hid_t register_driver() {
  H5FD_class_t driver{.name = "ranges", .maxaddr = haddr_t{1} << 62, .fc_degree = H5F_CLOSE_STRONG};
  driver.open = [](const char*, unsigned, hid_t, haddr_t) { return new H5FD_t{}; };
  driver.close = [](H5FD_t* file) {
    delete file;
    return 0;
  };
  driver.get_eoa = [](const H5FD_t*, H5FD_mem_t) { return end_of_addresses; };
  driver.set_eoa = [](H5FD_t*, H5FD_mem_t, haddr_t end) {
    end_of_addresses = end;
    return 0;
  };
  driver.get_eof = [](const H5FD_t*, H5FD_mem_t) { return haddr_t{file_bytes}; };
  driver.read = read;
  driver.write = [](H5FD_t*, H5FD_mem_t, hid_t, haddr_t, std::size_t, const void*) { return -1; };
  checked(H5open());
  H5Eset_auto2(H5E_DEFAULT, nullptr, nullptr);
  return checked(H5FDregister(&driver));
}

}  // namespace

void* find_in_hdf5(const char* name) { return helper::find_symbol(TIDEWRIGHT_HDF5_SONAME, name); }

hid_t constant(const std::string& name) {
  static std::map<std::string, hid_t> known;
  const auto [found, is_new] = known.try_emplace(name);
  if (is_new) found->second = *static_cast<hid_t*>(find_in_hdf5((name + "_g").c_str()));
  return found->second;
}

void give_up() {
  const auto look = [](unsigned, const H5E_error2_t* error, void*) {
    const std::string_view text = error->desc != nullptr ? error->desc : "";
    if (text == "bad version number for datatype message" || text == "bad version number for layout message")
      helper::refuse(
          "it is in a newer format than this machine's HDF5 knows, unless it is damaged; write it with "
          "libver=\"v110\", or copy it with a newer `nccopy`");
    return 0;
  };
  H5Ewalk2(H5E_DEFAULT, H5E_WALK_UPWARD, look, nullptr);
  throw std::runtime_error("HDF5 cannot make it out, so it may be truncated");
}

Id open_file(std::uint64_t bytes) {
  static const hid_t driver = register_driver();
  file_bytes = bytes;
  end_of_addresses = 0;
  const Id access(H5Pcreate(constant("H5P_CLS_FILE_ACCESS_ID")));
  checked(H5Pset_driver(access, driver, nullptr));
  constexpr unsigned read_only = 0;
  return Id(H5Fopen("winds", read_only, access));
}

// H5Dget_chunk_info_by_coord() walks the whole index for each chunk. This sees where a read would go.
std::optional<Chunk> look_up_chunk(hid_t variable, const hsize_t* corner) {
  Chunk chunk;
  std::uint32_t skipped = 0;
  std::byte untouched{};
  sought = &chunk;
  const herr_t status = H5Dread_chunk(variable, H5P_DEFAULT, corner, &skipped, &untouched);
  sought = nullptr;
  chunk.filters_skipped = skipped;
  return status < 0 || chunk.bytes == 0 ? std::nullopt : std::optional(chunk);
}

}  // namespace tidewright::dataset::netcdf
