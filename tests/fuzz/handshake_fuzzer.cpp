// A listener's view of a stranger: a real hello from another pool, with changes, never gets in.
#include "fuzzer.hpp"
#include "transport/tls_session.hpp"

namespace farheap {
namespace {

using transport::TlsSession;

std::string foreign_hello(std::span<char> plain) {
  TlsSession client(TlsSession::Role::kClient, {{"tenant"}, {1}});
  client.decrypt({}, plain);
  return client.output();
}

}  // namespace

void fuzz(std::string_view input) {
  static std::string plain(4 * TlsSession::kRecordBytes, '\0');
  static const std::string kHello = foreign_hello(plain);
  std::string hello = kHello;
  for (auto choices = choices_from(input);
       choices.remaining_bytes() != 0 && hello.size() < TlsSession::kRecordBytes;) {
    const auto at = choices.ConsumeIntegralInRange<std::size_t>(0, hello.size());
    const std::string patch = choices.ConsumeRandomLengthString(80);
    hello.replace(at, choices.ConsumeBool() ? patch.size() : 0, patch);
  }
  TlsSession server(TlsSession::Role::kServer, {{}, {2}});
  FARHEAP_CHECK(server.decrypt(hello, plain).empty() && !server.is_established());
}

}  // namespace farheap
