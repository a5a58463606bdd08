// Any text is either a job or bad input.
#include "job/job_file.hpp"

extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  using namespace tidewright;
  const std::string_view text(data, size);
  // A path that leaves the job's folder would have us read whatever the machine holds.
  if (text.find_first_of("/\\~") != text.npos || text.find("..") != text.npos) return -1;
  const auto job = job::parse_job(text, "/nonexistent/job.toml");
  TW_CHECK(job || job.error().kind == Error::Kind::bad_input);
  return 0;
}
