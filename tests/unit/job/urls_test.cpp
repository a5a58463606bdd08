#include "job/urls.hpp"

#include <gtest/gtest.h>

namespace tidewright::job {
namespace {

TEST(Urls, AnOlderJobIsServedWithoutItsComments) {
  Job job;
  job.text = "# https://tok/en@host/\nname = 'a # b'  # it's \"\"\"\n  # more\n[time]\nstep = \"\"\"#\"\"\"#";
  hide_parameters(job, [](const std::string& url) { return url; });
  EXPECT_EQ(job.text, "name = 'a # b'\n[time]\nstep = \"\"\"#\"\"\"");
}

}  // namespace
}  // namespace tidewright::job
