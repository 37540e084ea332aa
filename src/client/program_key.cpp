#include "client/program_key.hpp"

#include <utility>

#include "client/pool_access.hpp"
#include "farheap/errors.hpp"

namespace farheap::client {

std::unique_ptr<transport::Connection> ProgramKey::connect(
    transport::EventLoop& loop, const std::string& address,
    transport::Connection::Handlers handlers, std::function<void(const LinkEnd&)> on_end,
    const transport::StreamOptions& options) {
  using Kind = transport::CloseReason::Kind;
  const auto& offered = earlier_ && refusers_of_newest_.contains(address) ? *earlier_ : newest_;
  handlers.on_open = [this, address, key = offered.key] {
    if (key == newest_.key) newest_has_worked_ = true;
    refusers_of_newest_.erase(address);
    refusers_of_both_.erase(address);
  };
  handlers.on_close = [this, address, key = offered.key,
                       on_end = std::move(on_end)](const transport::CloseReason& reason) {
    LinkEnd end = to_link_end(reason);
    if (reason.kind == Kind::kClosed || reason.kind == Kind::kWrongKey) read_again();
    if (reason.kind == Kind::kWrongKey && note_refusal(address, key)) {
      end.kind = LinkEnd::Kind::kBroken;
    }
    on_end(end);
  };
  return transport::Connection::connect(loop, transport::Address(address), offered,
                                        std::move(handlers), options);
}

void ProgramKey::read_again() {
  if (std::error_code gone; !std::filesystem::is_regular_file(file_, gone)) return;
  transport::Credentials read;
  try {
    read = transport::Credentials::load(file_);
  } catch (const Error&) {
    return;
  }
  if (read.identity != newest_.identity || read.key == newest_.key) return;
  if (std::exchange(newest_has_worked_, false)) earlier_ = newest_;
  newest_ = read;
  refusers_of_newest_.clear();
  refusers_of_both_.clear();
}

bool ProgramKey::note_refusal(const std::string& address,
                              const transport::Credentials::Key& refused) {
  if (refused == newest_.key) {
    if (!earlier_) return false;
    refusers_of_newest_.insert(address);
  } else if (refusers_of_newest_.erase(address) != 0) {
    refusers_of_both_.insert(address);
  }
  return !refusers_of_both_.contains(address);
}

}  // namespace farheap::client
