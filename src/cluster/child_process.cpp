#include "cluster/child_process.hpp"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <condition_variable>
#include <csignal>
#include <cstdlib>
#include <future>
#include <map>
#include <mutex>

#include "base/cpus.hpp"
#include "base/file_descriptor.hpp"
#include "base/system_error.hpp"

namespace farheap::cluster {
namespace {

std::string find_program(const std::string& name) {
  std::vector<std::string> folders{""};
  if (name.find('/') == std::string::npos) {
    const char* path = std::getenv("PATH");
    folders = absl::StrSplit(path != nullptr ? path : "/usr/bin:/bin", ':', absl::SkipEmpty());
  }
  for (const std::string& folder : folders) {
    std::string candidate = std::filesystem::path(folder) / name;
    if (access(candidate.c_str(), X_OK) == 0) return candidate;
  }
  throw Error("cannot find the program " + name + "; is it built, or installed?");
}

std::vector<std::string> merged_environment(const std::vector<std::string>& extra) {
  std::map<std::string, std::string> by_name;
  const auto add = [&](const std::string& entry) {
    by_name[entry.substr(0, entry.find('='))] = entry;
  };
  for (char** entry = environ; *entry != nullptr; ++entry) add(*entry);
  for (const std::string& entry : extra) add(entry);
  std::vector<std::string> merged;
  merged.reserve(by_name.size());
  for (auto& [name, entry] : by_name) merged.push_back(std::move(entry));
  return merged;
}

std::vector<char*> pointers_to(std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (std::string& text : strings) pointers.push_back(text.data());
  pointers.push_back(nullptr);
  return pointers;
}

/// All that the child needs, made beforehand because it may not allocate.
struct Plan {
  const char* program;
  char* const* arguments;
  char* const* environment;
  int input;
  int output;
  bool dies_with_parent;
  pid_t parent;
};

[[noreturn]] void become(const Plan& plan) {
  if (plan.dies_with_parent) prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != plan.parent) _exit(127);
  // The terminal's interrupt goes to the parent alone, which ends its children in order.
  setpgid(0, 0);
  dup2(plan.input, STDIN_FILENO);
  if (plan.output >= 0) {
    dup2(plan.output, STDOUT_FILENO);
    dup2(plan.output, STDERR_FILENO);
  }
  closefrom(STDERR_FILENO + 1);
  sigset_t none;
  sigemptyset(&none);
  pthread_sigmask(SIG_SETMASK, &none, nullptr);
  execve(plan.program, plan.arguments, plan.environment);
  _exit(127);
}

/// posix_spawn cannot tie the child's life to the parent's, and fork would write-protect all of a
/// large parent's memory.
[[gnu::noinline]] pid_t start(const Plan& plan) {
  const pid_t pid = vfork();  // NOLINT(bugprone-unsafe-functions)
  if (pid == 0) become(plan);
  if (pid < 0) throw_errno(std::string("cannot start ") + plan.program);
  return pid;
}

pid_t spawn(const ChildOptions& options) {
  if (!options.cpus.empty()) pin_thread(options.cpus);
  const FileDescriptor nothing(open("/dev/null", O_RDONLY | O_CLOEXEC));
  FileDescriptor log;
  if (!options.log_file.empty()) {
    log.reset(open(options.log_file.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
    if (!log) throw_errno("cannot open " + options.log_file.string());
  }
  const std::string program = find_program(options.command.at(0));
  std::vector<std::string> command = options.command;
  std::vector<std::string> environment = merged_environment(options.environment);
  return start({program.c_str(), pointers_to(command).data(), pointers_to(environment).data(),
                options.input_fd >= 0 ? options.input_fd : nothing.get(), log.get(),
                options.dies_with_parent, getpid()});
}

}  // namespace

ChildProcess::ChildProcess(const ChildOptions& options) {
  std::packaged_task<pid_t()> task([&] { return spawn(options); });
  std::future<pid_t> started = task.get_future();
  parent_thread_ = std::jthread([task = std::move(task)](const std::stop_token& stop) mutable {
    task();
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any().wait(lock, stop, [] { return false; });
  });
  pid_ = started.get();
}

void ChildProcess::signal(int number) const {
  if (pid_ != 0) ::kill(pid_, number);
}

void ChildProcess::pause() const {
  if (pid_ == 0) return;
  signal(SIGSTOP);
  siginfo_t info{};
  waitid(P_PID, static_cast<id_t>(pid_), &info, WSTOPPED | WEXITED | WNOWAIT);
}

void ChildProcess::reap(int flags) {
  if (pid_ == 0) return;
  int status = 0;
  if (TEMP_FAILURE_RETRY(waitpid(pid_, &status, flags)) == 0) return;
  pid_ = 0;
  status_ = WIFSIGNALED(status) ? 128 + WTERMSIG(status) : WEXITSTATUS(status);
}

std::optional<int> ChildProcess::poll() {
  reap(WNOHANG);
  return status_;
}

int ChildProcess::wait() {
  reap(0);
  return status_.value_or(0);
}

void ChildProcess::kill() {
  signal(SIGKILL);
  reap(0);
}

std::filesystem::path sibling_program(const std::string& name) {
  return std::filesystem::read_symlink("/proc/self/exe").parent_path() / name;
}

}  // namespace farheap::cluster
