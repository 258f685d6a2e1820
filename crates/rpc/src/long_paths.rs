//! Shortens a request's path before hyper parses it. hyper answers a target above 65,534 bytes with
//! 414 whatever its settings, but the gateway must give a verdict on a commitment of any length.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
};

use tokio::io::{AsyncBufRead, AsyncRead, AsyncWrite, BufReader, ReadBuf};

/// The rest of a longer path is removed in pairs of bytes, so hexadecimal stays hexadecimal. It leaves
/// room for a query.
const MAX_PATH_LEN: usize = 65_000;
/// It holds the usual headers. A body's larger reads bypass it.
const BUFFER_LEN: usize = 1 << 10;

/// The position within one line of a request's head.
#[derive(Default)]
struct LineState {
    /// The passed bytes after the first space, if those are a path so far.
    path_len: Option<usize>,
    has_space: bool,
    /// The removed byte that has no partner yet.
    unpaired_byte: Option<u8>,
}

impl LineState {
    /// Appends the start of `input` to `output`, up to the end of the line, and returns its length.
    fn copy_line(&mut self, input: &[u8], output: &mut ReadBuf<'_>) -> usize {
        for (index, &byte) in input.iter().enumerate() {
            let is_delimiter = matches!(byte, b' ' | b'?' | b'\n');
            if self.path_len == Some(MAX_PATH_LEN) && !is_delimiter {
                self.unpaired_byte = self.unpaired_byte.xor(Some(byte));
                continue;
            }
            if output.remaining() > 0 {
                output.put_slice(self.unpaired_byte.take().as_slice());
            }
            if output.remaining() == 0 {
                return index;
            }
            output.put_slice(&[byte]);
            match byte {
                b'\n' => {
                    *self = Self::default();
                    return index + 1;
                }
                b' ' if !self.has_space => (self.has_space, self.path_len) = (true, Some(0)),
                _ => self.path_len = self.path_len.filter(|_| !is_delimiter).map(|len| len + 1),
            }
        }
        input.len()
    }
}

/// A connection that returns a request's head line by line, so that hyper calls its service before it
/// reads the body. That service must store the body's length in `body_len`.
pub(crate) struct PathLimiter<T> {
    socket: BufReader<T>,
    /// The next bytes that pass unchanged.
    body_len: Arc<AtomicU64>,
    line: LineState,
}

impl<T: AsyncRead> PathLimiter<T> {
    pub fn new(socket: T, body_len: Arc<AtomicU64>) -> Self {
        let socket = BufReader::with_capacity(BUFFER_LEN, socket);
        Self { socket, body_len, line: LineState::default() }
    }
}

impl<T: AsyncRead + Unpin> AsyncRead for PathLimiter<T> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { socket, body_len, line } = self.get_mut();
        let (start, max_len) = (output.filled().len(), body_len.load(Relaxed));
        if max_len >= output.remaining() as u64 {
            ready!(Pin::new(socket).poll_read(context, output))?;
        } else if max_len > 0 {
            let mut part = ReadBuf::new(output.initialize_unfilled_to(max_len as usize));
            ready!(Pin::new(socket).poll_read(context, &mut part))?;
            let len = part.filled().len();
            output.advance(len);
        } else {
            // An empty read would end the connection.
            loop {
                let input = ready!(Pin::new(&mut *socket).poll_fill_buf(context))?;
                let len = line.copy_line(input, output);
                Pin::new(&mut *socket).consume(len);
                if len == 0 || output.filled().len() > start {
                    return Poll::Ready(Ok(()));
                }
            }
        }
        body_len.fetch_sub((output.filled().len() - start) as u64, Relaxed);
        Poll::Ready(Ok(()))
    }
}

impl<T: AsyncRead + AsyncWrite + Unpin> AsyncWrite for PathLimiter<T> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use http_body_util::BodyExt;
    use hyper::StatusCode;
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::{TcpListener, TcpStream},
    };

    use crate::http::{Request, build_text_response, serve_requests};

    #[tokio::test]
    async fn long_path_reaches_the_handler_with_its_query_and_no_body_changes() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        tokio::spawn(serve_requests(listener, 0, async |request: Request| {
            let (parts, body) = request.into_parts();
            let body_len = body.collect().await.unwrap().to_bytes().len();
            let (path_len, query) = (parts.uri.path().len(), parts.uri.query().unwrap());
            build_text_response(StatusCode::OK, format_args!("={path_len} {query} {body_len}"))
        }));
        let create_head = |len: usize| format!("GET /{}?a=7 HTTP/1.1\r\n", "0".repeat(len - 1));
        let (mut requests, mut expected) = (String::new(), Vec::new());
        for (path_len, expected_len) in
            [(5, 5), (65_000, 65_000), (240_001, 65_001), (3 << 20, 65_000)]
        {
            requests += &format!("{}\r\n", create_head(path_len));
            expected.push(format!("={expected_len} a=7 0"));
            let body = create_head(path_len);
            requests +=
                &format!("POST /?b HTTP/1.1\r\nContent-Length: {}\r\n\r\n{body}", body.len());
            expected.push(format!("=1 b {}", body.len()));
        }
        let body = create_head(100_000);
        requests += "POST /?c HTTP/1.1\r\nTransfer-Encoding: chunked\r\nConnection: close\r\n\r\n";
        requests += &format!("{:x}\r\n{body}\r\n0\r\n\r\n", body.len());
        expected.push(format!("=1 c {}", body.len()));
        socket.write_all(requests.as_bytes()).await.unwrap();
        let mut responses = String::new();
        socket.read_to_string(&mut responses).await.unwrap();
        assert_eq!(
            Vec::from_iter(responses.lines().filter(|line| line.starts_with('='))),
            expected
        );
    }
}
