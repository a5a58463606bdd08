#include "job/urls.hpp"

#include <gtest/gtest.h>

#include "platform/url.hpp"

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

// without_secrets() is the rule by which 0.17.0 stored texts.
TEST(Urls, NoWordsAroundAUrlBringItsSecretBack) {
  for (const std::string url :
       {"https://host.org/get?SECRET", "https://host.org/get?SECRET#top", "https://host.org?SECRET",
        "https://host.org/get?SECRET0123456789abcdef.x", "https://host.org/a.nc?k=SECRET",
        "https://host.org/a.nc;k=SECRET", "https://host.org/a.nc#k=SECRET", "https://host.org/a?eyJSECRET.x",
        "https://me:SECRET@host.org/a", "https://SECRET@host.org", "https://me:a/SECRET@host.org/a",
        "https://me:SECRET#x@host.org/a", "https://me:SECRET?x@host.org/a", "https://me:SECRET;x@host.org/a",
        "https://me@lab.org:12/SECRET@host.org/a", "ftp://me:SECRET@host.org/a", "s3://id:SECRET@lab/a",
        "s3://lab/a.nc?X-Amz-Signature=SECRET"}) {
    for (const char* before : {"", "See ", "// (", "name = 'from ", "\"", "https://other.org/a and ",
                               "https://other.org, ", "s3://lab/a and ", "\"{https://other.org/a,"}) {
      for (const char* after : {"", " for more.", " [1]", " and/or *", " {a}", " or not?", " #3.", " (k=1)",
                                " or me@home.org", " and https://other.org/a.nc", " again.'", "\" too."}) {
        const std::string name = before + url + after, stored = stored_name(name);
        const bool was_hidden = platform::without_secrets(name).find("SECRET") == name.npos;
        EXPECT_TRUE(was_hidden || std::string_view(before).starts_with('"')) << name;
        EXPECT_TRUE(!was_hidden || stored.find("SECRET") == stored.npos) << name << " gave " << stored;
        EXPECT_EQ(stored_name(stored), stored);
      }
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
