// A bundle's bin/tidewright. The loader finds the bundle's libraries from where the program lies, whoever put
// them there. So this, which loads none, looks first.
#include <cstdio>

#include "base/own_files.hpp"

int main(int /*argc*/, char** argv) {
  const auto program = tidewright::own_file("../libexec/tidewright");
  if (!program || !tidewright::own_file("../lib")) {
    std::fputs(
        "tidewright: this program is not in its bundle, or ../lib or ../libexec is a stranger's; copy the "
        "whole "
        "bundle, and make a symbolic link to its bin/tidewright\n",
        stderr);
    return 2;
  }
  ::execv(program->c_str(), argv);
  std::perror(("tidewright: cannot start " + program->string()).c_str());
  return 1;
}
