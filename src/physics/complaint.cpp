#include "physics/complaint.hpp"

#include <fmt/format.h>

namespace tidewright::physics {

std::string describe_exception() {
  try {
    throw;
  } catch (const Complaint::Misuse& misuse) {
    return misuse.what;
  } catch (const std::bad_alloc&) {
    return "ran out of memory (std::bad_alloc); look for a leak";
  } catch (const std::exception& thrown) {
    return fmt::format("threw an exception: {:.500}", thrown.what());
  } catch (const char* thrown) {
    return fmt::format("threw an exception: {:.500}", thrown ? thrown : "");
  } catch (const std::string& thrown) {
    return fmt::format("threw an exception: {:.500}", thrown);
  } catch (...) {
    return "threw an exception";
  }
}

}  // namespace tidewright::physics
