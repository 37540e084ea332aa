// The key that an open heap proves. It follows the key file, so a rotation needs no restart.
//
// The file is read again when a peer ends a link. A node that refuses the new key is offered the
// last one that worked, so a file that is wrong, or comes too early, does no harm.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <set>
#include <string>

#include "client/session_io.hpp"
#include "transport/connection.hpp"

namespace farheap::client {

class ProgramKey {
 public:
  /// With no file, it never changes.
  explicit ProgramKey(transport::Credentials key, std::filesystem::path file = {})
      : file_(std::move(file)), newest_(std::move(key)) {}

  /// Sets `on_open` and `on_close` itself. This must outlive the connection's handlers.
  std::unique_ptr<transport::Connection> connect(transport::EventLoop& loop,
                                                 const std::string& address,
                                                 transport::Connection::Handlers handlers,
                                                 std::function<void(const LinkEnd&)> on_end,
                                                 const transport::StreamOptions& options = {});

 private:
  void read_again();
  /// Returns whether that node has yet to be offered another key.
  bool note_refusal(const std::string& address, const transport::Credentials::Key& refused);

  std::filesystem::path file_;
  transport::Credentials newest_;
  bool newest_has_worked_ = false;
  std::optional<transport::Credentials> earlier_;
  std::set<std::string> refusers_of_newest_;  ///< They are offered the earlier key next.
  std::set<std::string> refusers_of_both_;
};

}  // namespace farheap::client
