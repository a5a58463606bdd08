#include "platform/real/objects/objects.hpp"

#include "platform/real/objects/file_store.hpp"

namespace tidewright::platform {

std::unique_ptr<Objects> make_objects(RestorePatience patience) {
  return std::make_unique<FileStore>(patience);
}

}  // namespace tidewright::platform
