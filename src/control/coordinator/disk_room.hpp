// How much more the nodes' disks can take. Whatever is not known counts as room, so no job is refused for it.
#pragma once

#include "control/coordinator/supervisor.hpp"

namespace tidewright::control {

DiskRoom room_for(std::uint32_t copies, const Census& census, const Supervisors& jobs);

// Whether the rest of an upload fits. A single piece always does.
Result<> check_upload(const ask::UploadSeeds& piece, const DiskRoom& room);

}  // namespace tidewright::control
