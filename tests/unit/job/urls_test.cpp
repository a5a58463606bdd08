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

std::string stored_name(std::string name) {
  Job job;
  job.name = std::move(name);
  hide_parameters(job, [](const std::string& url) { return url; });
  return job.name;
}

TEST(Urls, WhateverCanBeReadAsASecretIsNotStored) {
  for (const std::string url :
       {"https://first.last:123/SECRET@host.org/a", "https://a.b:1/SECRET?x@host.org/",
        "https://a.b:1/SECRET#x@host.org/", "https://host.org/a.nc#SECRET", "https://host.org#SECRET",
        "https://me:open SECRET@host.org/a", "https://me:12 SECRET@host.org/a",
        "https://Jo Bloggs:SECRET@host.org/a", "ftp://me:a/b SECRET@host.org/a",
        "https://host.org/a.nc?k=my SECRET", "https://host.org/a b.nc?k=SECRET", "s3://id:a SECRET@lab/a",
        "https://host.org/a and https://a.b:1/SECRET@host.org/",
        "https://host.org, me@home, https://me:a SECRET@host.org"}) {
    for (const std::string& name : {url, "from " + url, "name = 'from " + url + " again'", '"' + url + '"'}) {
      const std::string stored = stored_name(name);
      EXPECT_EQ(stored.find("SECRET"), stored.npos) << name << " gave " << stored;
      EXPECT_EQ(stored_name(stored), stored);
    }
  }
}

TEST(Urls, ATextWithNoPossibleSecretIsStoredWhole) {
  for (const char* name :
       {"from https://host.org:8080/a.nc, run 3", "https://host.org/data@v2/a.nc", "s3://lab/a@b#c.nc",
        "file:///data/a@b#c.nc", "see https://example.org, or write to me@example.org"})
    EXPECT_EQ(stored_name(name), name);
}

}  // namespace
}  // namespace tidewright::job
