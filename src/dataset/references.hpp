// Stores that hold Zarr's arrays in another way, which are not read.
#pragma once

#include "platform/objects.hpp"

namespace tidewright::dataset {

// `bad_input`, by its name, if the path is kerchunk's references or an Icechunk repository.
Result<> refuse_references(platform::Objects& objects, const std::string& path);
tl::unexpected<Error> refusal_of_kerchunk(const std::string& path);

}  // namespace tidewright::dataset
