// A small bent grid round the globe, with random currents and a file of its own for the mesh.
#pragma once

#include <filesystem>

namespace tidewright::sim {

// It has "sea.nc" and "mesh.nc", for a day from 1970, and is written when it is first asked for.
const std::filesystem::path& sea_folder();

}  // namespace tidewright::sim
