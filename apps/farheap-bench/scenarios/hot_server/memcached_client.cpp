// A client with one connection for each of its requests in flight, so that none waits for another.
#include <sys/socket.h>

#include <mutex>
#include <vector>

#include "base/spin_lock.hpp"
#include "farheap/task.hpp"
#include "job/memcached/connection.hpp"
#include "scenarios/hot_server/client.hpp"

namespace farheap::bench {
namespace {

class MemcachedClient final : public HotClient {
 public:
  explicit MemcachedClient(const transport::Endpoint& server) : server_(server) {}

  void read(Keys keys, Found found) override {
    std::unique_ptr<MemcachedConnection> connection = take();
    for (const std::uint64_t key : keys) connection->add_get(key);
    exchange(std::move(connection), found);
  }

  void write(Keys keys, ValueOf value_of) override {
    std::unique_ptr<MemcachedConnection> connection = take();
    for (const std::uint64_t key : keys) connection->add_set(key, value_of(key));
    exchange(std::move(connection), [](std::uint64_t, std::string_view) {});
  }

  void forget(Keys /*keys*/) override {}

 private:
  std::unique_ptr<MemcachedConnection> take() {
    if (const std::lock_guard hold(lock_); !idle_.empty()) {
      std::unique_ptr<MemcachedConnection> connection = std::move(idle_.back());
      idle_.pop_back();
      return connection;
    }
    return std::make_unique<MemcachedConnection>(server_);
  }

  void exchange(std::unique_ptr<MemcachedConnection> connection, Found found) {
    if (connection->send()) {
      wait_until([&] {
        char first = 0;
        return ::recv(connection->fd(), &first, 1, MSG_DONTWAIT | MSG_PEEK) >= 0 || errno != EAGAIN;
      });
      connection->receive(found);
    }
    const std::lock_guard hold(lock_);
    idle_.push_back(std::move(connection));
  }

  transport::Endpoint server_;
  farheap::SpinLock lock_;
  std::vector<std::unique_ptr<MemcachedConnection>> idle_;
};

}  // namespace

std::unique_ptr<HotClient> open_memcached_client(const transport::Endpoint& server) {
  return std::make_unique<MemcachedClient>(server);
}

}  // namespace farheap::bench
