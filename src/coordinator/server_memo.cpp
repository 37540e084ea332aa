#include "coordinator/server_memo.hpp"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <cstdio>
#include <fstream>
#include <span>
#include <utility>

#include "base/file_descriptor.hpp"
#include "base/random_id.hpp"
#include "base/system_error.hpp"
#include "farheap/errors.hpp"

namespace farheap::coordinator {

ServerMemo::ServerMemo(const std::filesystem::path& folder, const transport::Credentials& secret,
                       const std::string& etcd_prefix) {
  const transport::Credentials::Key pool = secret.derive("server memo " + etcd_prefix);
  file_ = folder / fmt::format("farheap-{:02x}.servers", fmt::join(std::span(pool).first(8), ""));
}

ServerList ServerMemo::load() const {
  std::ifstream input(file_);
  if (!input && errno == ENOENT) return {};
  ServerList servers;
  for (protocol::ServerAddress named; input >> std::hex >> named.server >> named.address;) {
    servers.push_back(named);
  }
  if (!input.eof()) {
    throw InvalidArgument(
        fmt::format("cannot read the list of servers in {}; remove it, or set another `state_dir`",
                    file_.string()));
  }
  return servers;
}

void ServerMemo::save(const ServerList& servers) const {
  std::string text;
  for (const auto& named : servers) {
    text += fmt::format("{} {}\n", hex_id(named.server), named.address);
  }
  const std::string draft = fmt::format("{}.{:x}", file_.string(), random_id());
  const absl::Cleanup discard = [&] { ::unlink(draft.c_str()); };
  const FileDescriptor output(::open(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0644));
  if (!output || ::write(output.get(), text.data(), text.size()) != std::ssize(text) ||
      ::fsync(output.get()) != 0 || std::rename(draft.c_str(), file_.c_str()) != 0) {
    throw Error(fmt::format(
        "cannot write {}: {}; without it an empty etcd can pass for a new pool, so set `state_dir`",
        file_.string(), errno_text(errno)));
  }
}

}  // namespace farheap::coordinator
