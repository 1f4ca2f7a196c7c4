//! A bucket whose every answer a test writes by hand.

use object_store::aws::AmazonS3Builder;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;

/// Gives the settings of a bucket in which `script` answers each request, given its head. A connection has one request.
pub fn scripted(script: impl Fn(&str, &TcpStream) -> io::Result<()> + Send + Sync + 'static) -> AmazonS3Builder {
    let (server, script) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(script));
    let settings = AmazonS3Builder::new().with_endpoint(format!("http://{}", server.local_addr().unwrap()));
    std::thread::spawn(move || {
        for (client, script) in server.incoming().flatten().zip(std::iter::repeat(script)) {
            std::thread::spawn(move || {
                let (mut request, mut head) = (BufReader::new(&client), String::new());
                while request.read_line(&mut head)? > "\r\n".len() {}
                let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
                request.read_exact(&mut vec![0; length.map_or(0, |length| length.parse().unwrap())])?;
                script(&head, &client)
            });
        }
    });
    settings.with_access_key_id("test").with_secret_access_key("test").with_bucket_name("bucket").with_allow_http(true)
}

/// `headers` end in a line break each.
pub fn begin_answer(mut client: &TcpStream, status: u16, headers: &str, size_bytes: usize) -> io::Result<()> {
    write!(client, "HTTP/1.1 {status} \r\nconnection: close\r\ncontent-length: {size_bytes}\r\n{headers}\r\n")
}

pub fn answer(mut client: &TcpStream, status: u16, body: &str) -> io::Result<()> {
    begin_answer(client, status, "etag: 1\r\n", body.len())?;
    client.write_all(body.as_bytes())
}

/// Of objects with these keys and sizes.
pub fn listing(objects: &[(&str, usize)]) -> String {
    let time = "<LastModified>2026-01-01T00:00:00Z</LastModified>";
    let rows =
        objects.iter().map(|(key, size)| format!("<Contents><Key>{key}</Key><Size>{size}</Size>{time}</Contents>"));
    format!("<ListBucketResult>{}</ListBucketResult>", String::from_iter(rows))
}
