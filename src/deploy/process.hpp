// A process that has a folder of its own, holding its `pid`, its `log` and its `data`.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "base/result.hpp"
#include "deploy/machine.hpp"

namespace tidewright::deploy {

class Process {
 public:
  struct Command {
    std::vector<std::string> arguments;  // one of them must be data(): that is how it is recognised
    std::vector<std::string> environment = inherited_environment();
    bool ends_with_caller = false;
    bool works_in_folder = false;  // or else in /
  };

  // The daemons of this user that are running, by their data folders.
  using Census = std::map<std::filesystem::path, pid_t>;
  static Census take_census();

  // `folder` must be canonical. Finds the process if it is running; a zombie, or another program
  // that has been given the old pid, is not taken for it. With a census, it needs no pid file.
  explicit Process(std::filesystem::path folder, const Census& census = {});

  // As a daemon, which shares no terminal, pipe or other descriptor with the caller.
  Result<> start(const Command& command);
  bool running();  // false as soon as it has been sent SIGKILL
  bool paused() const;
  // Whether the child that was last seen to end did so of its own accord, and was not killed or never run.
  bool gave_up() const { return gave_up_; }
  pid_t pid() const { return pid_; }  // 0 once it is known to have gone
  // Whether any process, known or not, has locked the data: as a node does, or as etcd does.
  bool data_is_in_use() const;
  // Fails if that is so for some seconds, though this process is not running.
  Result<> check_no_stranger();
  // Sends `signal`, then SIGKILL to any that linger, and returns when all have gone.
  static Result<> end(std::span<Process> processes, int signal);

  const std::filesystem::path& folder() const { return folder_; }
  std::filesystem::path data() const { return folder_ / "data"; }
  std::filesystem::path log() const { return folder_ / "log"; }
  std::string last_words() const;  // the last line of its log

  static std::vector<std::string> inherited_environment();

 private:
  bool exists();
  void reap();
  bool write_pid() const;

  std::filesystem::path folder_;
  pid_t pid_ = 0;
  bool gave_up_ = false;
};

std::filesystem::path own_program();

}  // namespace tidewright::deploy
