#include "cluster/scratch.hpp"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <array>

#include "base/random_id.hpp"
#include "base/system_error.hpp"
#include "farheap/errors.hpp"
#include "transport/socket.hpp"

namespace farheap::cluster {

namespace fs = std::filesystem;

namespace {

// The pause lets the other children die first. By then the path may be another folder's, so the
// janitor works from inside its own.
constexpr const char* kJanitorScript = R"(
  cd "$1" || exit
  read -r line
  sleep 0.5
  find . -mindepth 1 -delete
  rmdir "`env pwd -P`")";

}  // namespace

ScratchFolder::ScratchFolder(const fs::path& path)
    : path_(fs::absolute(path.empty() ? fs::temp_directory_path() /
                                            ("farheap-" + std::to_string(random_id()))
                                      : path)) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) throw_errno("cannot make a pipe");
  const FileDescriptor watched(ends[0]);
  lifeline_.reset(ends[1]);
  if (mkdir(path_.c_str(), 0700) != 0) throw_errno("cannot make the folder " + path_.string());
  folder_.reset(open(path_.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  if (!folder_) throw_errno("cannot open the folder " + path_.string());
  janitor_.emplace(ChildOptions{.command = {"/bin/sh", "-c", kJanitorScript, "janitor", path_},
                                .log_file = "/dev/null",
                                .input_fd = watched.get(),
                                .dies_with_parent = false});
}

// The folder may have been moved, and its first path given to another.
ScratchFolder::~ScratchFolder() {
  if (!janitor_) return;
  std::error_code ignored;
  const fs::path held = "/proc/self/fd/" + std::to_string(folder_.get());
  const fs::path now = fs::read_symlink(held, ignored);
  if (fs::equivalent(now, held, ignored)) fs::remove_all(now, ignored);
}

ReservedPort::ReservedPort(const std::string& wish) {
  const auto any_port = transport::Endpoint::loopback();
  socket_ = transport::open_socket(any_port, SOCK_STREAM);
  if (!socket_) throw_errno("cannot open a socket");
  if (!wish.empty()) {
    // The connections of its last listener may linger.
    transport::set_option(socket_, SOL_SOCKET, SO_REUSEADDR, 1);
    try {
      address_ = transport::bind_socket(socket_, transport::Endpoint::parse(wish)).to_string();
      return;
    } catch (const InvalidArgument&) {
      transport::set_option(socket_, SOL_SOCKET, SO_REUSEADDR, 0);
    }
  }
  // Binding before allowing reuse makes the kernel pick a port that no other socket has.
  address_ = transport::bind_socket(socket_, any_port).to_string();
  transport::set_option(socket_, SOL_SOCKET, SO_REUSEADDR, 1);
}

}  // namespace farheap::cluster
