//! The listener and its executor.

use std::{
    io,
    net::{Ipv4Addr, SocketAddr},
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use coreguard_node::{Node, RpcSettings, Supervisor, TaskFailure};
use hyper::{server::conn::http1, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use jsonrpsee::{
    Methods,
    server::{middleware::rpc::RpcServiceBuilder, stop_channel},
};
use tokio::{
    net::TcpListener,
    runtime::{Builder, Runtime},
    sync::Semaphore,
    time::sleep,
};

use crate::{
    backend::Backend,
    jip2::Jip2Server,
    limits::{
        Admission, Clients, MAX_HTTP_CONNECTIONS, MeteredSocket, UnsentResponses,
        build_server_config, discard_input,
    },
    methods::CoreguardServer,
    routes::Router,
};

/// One thread keeps packets moving while the other parses a large request.
const THREAD_COUNT: usize = 2;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Why the server did not start.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum StartError {
    #[error("cannot listen on TCP {address}: {error}; set rpc.listen_address to a free address")]
    Bind { address: SocketAddr, error: io::Error },
    #[error("cannot start the RPC server's runtime")]
    Runtime(#[from] io::Error),
}

/// A running server. Dropping it closes its port and cancels its calls.
///
/// It has its own executor, so that parsing 17 MB of JSON never delays the validator's duties.
pub struct Server {
    local_address: SocketAddr,
    runtime: Option<Runtime>,
    supervisor: Supervisor,
}

impl Server {
    /// As [`start`](Self::start), but returns `None` if `settings` disable the server, or if they
    /// name no address and the default one is in use. A validator never fails over a default.
    pub fn start_configured(
        node: Arc<Node>,
        data_directory: PathBuf,
        settings: RpcSettings,
    ) -> Result<Option<Self>, StartError> {
        let is_default_address = settings.listen_address.is_none();
        match settings.is_enabled.then(|| Self::start(node, data_directory, settings)) {
            Some(Err(error @ StartError::Bind { .. })) if is_default_address => {
                tracing::warn!(%error, "continuing without RPC, metrics and dashboard");
                Ok(None)
            }
            result => result.transpose(),
        }
    }

    /// Serves `node`, whose files are in `data_directory`. Must be called inside the node's runtime.
    pub fn start(
        node: Arc<Node>,
        data_directory: PathBuf,
        settings: RpcSettings,
    ) -> Result<Self, StartError> {
        let default_address = (Ipv4Addr::LOCALHOST, node.local_address().port()).into();
        let address = settings.listen_address.unwrap_or(default_address);
        let listener = std::net::TcpListener::bind(address)
            .map_err(|error| StartError::Bind { address, error })?;
        listener.set_nonblocking(true)?;
        let local_address = listener.local_addr()?;
        let clients = Clients::new(settings.max_calls_per_second);
        let backend = Arc::new(Backend::new(node, data_directory));

        let runtime = (Builder::new_multi_thread().worker_threads(THREAD_COUNT))
            .thread_name("rpc")
            .enable_all()
            .build()?;
        let handle = runtime.handle().clone();
        let server =
            Self { local_address, runtime: Some(runtime), supervisor: Supervisor::default() };

        let (supervisor, Backend { monitor, node, .. }) = (&server.supervisor, &*backend);
        supervisor.spawn_service("monitor", monitor.clone().queue_events(node.subscribe()));
        supervisor.spawn_service("survey", monitor.clone().run_surveys(node.clone()));
        let _context = handle.enter();
        supervisor.spawn_service("heartbeat", monitor.clone().run_heartbeat(node.clone()));
        let router = Router { backend, allowed_hosts: settings.allowed_hosts };
        let listener = TcpListener::from_std(listener)?;
        supervisor.spawn_service("rpc", accept_connections(listener, Arc::new(router), clients));
        tracing::info!(url = %format_args!("http://{local_address}/"), "serving RPC and dashboard");
        Ok(server)
    }

    /// Waits until the listener or a monitoring task has panicked or exited. A panic in a call
    /// fails only that call.
    pub async fn wait_for_failure(&self) -> TaskFailure {
        self.supervisor.wait_for_failure().await
    }

    /// Returns the address that the server listens on.
    pub fn local_address(&self) -> SocketAddr {
        self.local_address
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.supervisor.cancel();
        // Dropping a runtime blocks, which panics inside another runtime.
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

async fn accept_connections(listener: TcpListener, router: Arc<Router>, mut clients: Clients) {
    let mut methods = Methods::from(Jip2Server::into_rpc(router.backend.clone()));
    (methods.merge(CoreguardServer::into_rpc(router.backend.clone())))
        .expect("no JIP-2 method has the prefix coreguard_");
    let rpc_builder =
        jsonrpsee::server::Server::builder().set_config(build_server_config()).to_service_builder();
    let (stop_handle, _server_handle) = stop_channel();
    let connection_permits = Arc::new(Semaphore::new(MAX_HTTP_CONNECTIONS));
    while let Ok(permit) = connection_permits.clone().acquire_owned().await {
        let accepted = listener.accept().await;
        let (socket, address) =
            match accepted.and_then(|accepted| accepted.0.set_nodelay(true).map(|()| accepted)) {
                Ok(accepted) => accepted,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept an HTTP connection");
                    sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            };
        let Some((account, host_permit)) = clients.admit_connection(address.ip()) else {
            tracing::debug!(%address, "closing a connection beyond its host's limit");
            continue;
        };
        let responses = UnsentResponses::default();
        let socket = MeteredSocket::new(socket, account.clone(), responses.clone(), host_permit);
        let (body_account, calls) = (account.clone(), socket.calls.clone());
        let admission = move |service| Admission {
            service,
            account: account.clone(),
            responses: responses.clone(),
            calls: calls.clone(),
        };
        let rpc_service = rpc_builder
            .clone()
            .set_rpc_middleware(RpcServiceBuilder::new().layer_fn(admission))
            .build(methods.clone(), stop_handle.clone());
        let router = router.clone();
        let service = service_fn(move |request| {
            router.clone().route(request, body_account.clone(), rpc_service.clone())
        });
        // With a timer, hyper closes a connection that sends no request header for 30 s.
        let mut connection = (http1::Builder::new().timer(TokioTimer::new()))
            .serve_connection(TokioIo::new(socket), service)
            .with_upgrades();
        tokio::spawn(async move {
            match (&mut connection).await {
                Err(error) => tracing::debug!(%error, "an HTTP connection failed"),
                // A WebSocket has taken the socket with it.
                Ok(()) => {
                    if let Some(parts) = connection.into_parts() {
                        discard_input(parts.io.into_inner()).await;
                    }
                }
            }
            drop(permit);
        });
    }
}
