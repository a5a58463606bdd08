// The HDF5 library, for helper processes only. Include this in place of <hdf5.h>.
// It reads one file, through a driver that asks the parent for each range, so it can open no other.
#pragma once

#include <hdf5.h>

#include <stdexcept>

#include "base/deferred.hpp"
#include "dataset/netcdf/hdf5_tasks.hpp"

namespace tidewright::dataset::netcdf {

void* find_in_hdf5(const char* name);

TW_DEFER(find_in_hdf5, H5Aget_space);
TW_DEFER(find_in_hdf5, H5Aget_type);
TW_DEFER(find_in_hdf5, H5Aiterate2);
TW_DEFER(find_in_hdf5, H5Aopen);
TW_DEFER(find_in_hdf5, H5Aread);
TW_DEFER(find_in_hdf5, H5Dcreate_anon);
TW_DEFER(find_in_hdf5, H5Dget_chunk_index_type);
TW_DEFER(find_in_hdf5, H5Dget_chunk_info);
TW_DEFER(find_in_hdf5, H5Dget_chunk_info_by_coord);
TW_DEFER(find_in_hdf5, H5Dget_create_plist);
TW_DEFER(find_in_hdf5, H5Dget_num_chunks);
TW_DEFER(find_in_hdf5, H5Dget_offset);
TW_DEFER(find_in_hdf5, H5Dget_space);
TW_DEFER(find_in_hdf5, H5Dget_storage_size);
TW_DEFER(find_in_hdf5, H5Dget_type);
TW_DEFER(find_in_hdf5, H5Dread);
TW_DEFER(find_in_hdf5, H5Dread_chunk);
TW_DEFER(find_in_hdf5, H5Dvlen_reclaim);
TW_DEFER(find_in_hdf5, H5Dwrite_chunk);
TW_DEFER(find_in_hdf5, H5Eset_auto2);
TW_DEFER(find_in_hdf5, H5Ewalk2);
TW_DEFER(find_in_hdf5, H5FDregister);
TW_DEFER(find_in_hdf5, H5Fcreate);
TW_DEFER(find_in_hdf5, H5Fopen);
TW_DEFER(find_in_hdf5, H5Idec_ref);
TW_DEFER(find_in_hdf5, H5Iget_type);
TW_DEFER(find_in_hdf5, H5Literate);
TW_DEFER(find_in_hdf5, H5Oopen);
TW_DEFER(find_in_hdf5, H5Pcopy);
TW_DEFER(find_in_hdf5, H5Pcreate);
TW_DEFER(find_in_hdf5, H5Pfill_value_defined);
TW_DEFER(find_in_hdf5, H5Pget_chunk);
TW_DEFER(find_in_hdf5, H5Pget_chunk_opts);
TW_DEFER(find_in_hdf5, H5Pget_external_count);
TW_DEFER(find_in_hdf5, H5Pget_fill_value);
TW_DEFER(find_in_hdf5, H5Pget_filter2);
TW_DEFER(find_in_hdf5, H5Pget_layout);
TW_DEFER(find_in_hdf5, H5Pget_nfilters);
TW_DEFER(find_in_hdf5, H5Premove_filter);
TW_DEFER(find_in_hdf5, H5Pset_chunk);
TW_DEFER(find_in_hdf5, H5Pset_driver);
TW_DEFER(find_in_hdf5, H5Pset_fapl_core);
TW_DEFER(find_in_hdf5, H5Pset_filter);
TW_DEFER(find_in_hdf5, H5Screate_simple);
TW_DEFER(find_in_hdf5, H5Sget_simple_extent_dims);
TW_DEFER(find_in_hdf5, H5Sget_simple_extent_ndims);
TW_DEFER(find_in_hdf5, H5Sget_simple_extent_npoints);
TW_DEFER(find_in_hdf5, H5Tequal);
TW_DEFER(find_in_hdf5, H5Tget_class);
TW_DEFER(find_in_hdf5, H5Tget_size);
TW_DEFER(find_in_hdf5, H5Tis_variable_str);
TW_DEFER(find_in_hdf5, H5Tvlen_create);
TW_DEFER(find_in_hdf5, H5Zfilter_avail);
TW_DEFER(find_in_hdf5, H5Zregister);
TW_DEFER(find_in_hdf5, H5open);

// What the library's macro of that name stands for, such as "H5T_IEEE_F64LE".
hid_t constant(const std::string& name);

// After a call of the library has failed.
[[noreturn]] void give_up();

template <class Status>
Status checked(Status status) {
  if (status < 0) give_up();
  return status;
}

// Anything that the library has opened.
class Id {
 public:
  explicit Id(hid_t id) : id_(checked(id)) {}
  Id(const Id&) = delete;
  ~Id() { H5Idec_ref(id_); }
  operator hid_t() const { return id_; }

 private:
  hid_t id_;
};

Id open_file(std::uint64_t bytes);

// Where a chunk lies, by one search of the index. Nothing if it is not found.
std::optional<Chunk> look_up_chunk(hid_t variable, const hsize_t* corner);

}  // namespace tidewright::dataset::netcdf
